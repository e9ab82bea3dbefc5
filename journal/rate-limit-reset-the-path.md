# `volume limit` made Linux reset the path of all its volumes

**Found by** an independent model tester of the client protocols, with `dd` of 100 MiB to a volume limited to 2 MB/s.

**Cause.** The limit held commands for longer than the host's I/O timeout of 30 s. All namespaces share the queues, so a smaller
queue cannot bound one volume's backlog.

**First fix, replaced.** A command that had not started after 20 s got Internal Path Error. A second tester showed that a started
command could still exceed 30 s: a discard of 256 ranges, or one of 40 sequential reads that take turns by piece. The error can also
reach the application. In Linux, `nvme_decide_disposition` fails over without counting only for native multipath. It retries any other
request until `nvme_max_retries`, and completes a fail-fast request with the error at once.

**Fix.** 15 s after its arrival, a command passes the limit with all its pieces and ranges. So do the volume's NVMe requests that
reached the scheduler before it. Their cost becomes a debt, which the volume repays with half of its rate and all of its idle time;
repaying at the full rate would stop its NBD clients. An overdue command that waits for memory can use a reserve, because later
commands can hold the volume's budget until their own deadlines.

**Cost.** A host that keeps N bytes outstanding gets at least N per 15 s, whatever the limit. Some such floor follows from answering
every command in time and without an error. The debt is lost when the limit changes or the shard moves. Each worker can hold 32 MiB
more per direction. Backpressure protects the log and cannot be passed, so it kept the path error after 20 s, until [a later fix](overload-gave-a-path-error.md).

**Tests.** `limited_command_exceeds_host_timeout.py`, which now also requires success,
`ShardRouterTest.ARequestPassesTheVolumeLimitAtItsDeadlineAndIsChargedAfterwards`, and
`NvmeIoTest.AnOverdueCommandOfALimitedVolumeGetsMemoryThatOtherCommandsHold`.
In one run, a Linux 6.1 guest wrote 100 MiB with `dd` to a volume limited to 1 MB/s in 42 s, without an error or a reset.

**Behind an NBD write.** An independent model tester showed that an NVMe write still waited for 41 s behind a limited NBD write that it
overlapped. An overdue write with such an overlap now lets all earlier mutations of its volume pass, on the same debt
(`ShardRouterTest.AWriteWithoutADeadlinePassesTheVolumeLimitIfItHoldsAnOverdueOne`).

**Expected failure.** `ShardRouterTest.ExpectedFailureABacklogOfOver15SecondsKeepsTheVolumeLimit` shows the excess over the limit.
