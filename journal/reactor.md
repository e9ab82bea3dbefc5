# The reactor

Every process spends its foreground time here, and waking a thread on another CPU costs tens of microseconds on the
32-core test VM (AMD EPYC, Linux 7.3). Figures below were taken while compilers ran on other cores, so tails are noisy.

## Design

- One `io_uring_enter` per iteration carries all sends and collects all receives. With `DEFER_TASKRUN` and
  `TASKRUN_FLAG`, an idle polling thread reads one shared flag and makes no system call.
- Connection methods only queue. Operations are prepared in one pass just before the system call, which is also the
  one place where the output gate is checked.
- Listeners, connection attempts and libcurl's sockets are in an epoll set that the ring polls. A multishot accept
  would keep the port bound until the kernel has torn the ring down, which happens after the process has exited.
- Destroying a connection calls `shutdown`, and the last completion closes the descriptor. Closing it first would let
  an entry that is not yet submitted use a descriptor number that another thread has reused.
- A timer's id is its deadline, so one B-tree serves expiry and cancellation.

## Measurements

One thread sends 5 KiB on each of 7 loopback connections, waits 100 us and repeats; a second thread answers each
message with 64 bytes. Runs of 1.5 s, alternating. The round trip includes the whole batch of 7.

| Variant | Round trip p50, us | p99, us | Timer lateness p50, us |
|---|---|---|---|
| Polling, BBR (this kernel's default) | 63.5, 63.6, 53.7 | 132, 170, 149 | 0.1 |
| Polling, cubic | 60.1, 61.8, 67.7 | 102, 164, 149 | 0.1 |
| Polling, reno | 56.2, 55.4, 59.3 | 120, 128, 116 | 0.1 |
| Sleeping, cubic (one run) | 92.8 | 255 | 18 |

We expected BBR's pacing to show on small messages. It does not: the three are within noise. It shows in bulk
transfers: a 1 MiB PUT cost the client 838 us of CPU with BBR (one run) and 555 us with cubic (two runs). Sockets ask
for cubic, and for reno where an unprivileged process may not choose cubic.

In the profile of this loop, sending takes 46% of both threads' time and receiving 11%; most of the rest is idle
polling. A send on loopback runs the receiver's TCP input too, and costs about 5 us. The number of sends per write
therefore matters more than anything in the reactor. Descriptor look-up does not appear (below 0.7%), so registered
files were not built.

## Files

| Operation | Result |
|---|---|
| 16 KiB log write with `RWF_DSYNC`, tmpfs, inline | p50 3.3 to 4.0 us, p99 14 us |
| The same on the VM's disk, io_uring and `O_DIRECT` | p50 123 to 198 us, p99 346 to 545 us |
| Write a new 1 MiB file and unlink an old one, tmpfs | 0.67, 0.74, 0.69 core-s/GB |
| Rename the old file and overwrite it | 0.19, 0.19, 0.23 core-s/GB |

So a local disk keeps up to 1 GiB of removed files for reuse.

## Stalls found by inspection

- In a process with threads, growing the descriptor table waits for an RCU grace period. A test program blocked for 21,
  32 and 28 ms at descriptors 256, 512 and 1,024 on a loaded machine. A worker would do so just when clients fail over
  to it. `main` now grows the table before any thread starts, and the same program then had no call over 0.2 ms.
- The read cache closed all its descriptors with one timer, on a drive's log thread. Each now has its own.

## Suspects that were cleared

In a profile of the array at 80,000 writes/s, separate ACK packets cost workers and log threads 0.004 cores of 2.5, as
replies carry the acknowledgments. Two pollers that share a CPU and yield when idle gave a median round trip of 45 and
49 us in the loop above, against 47 us on two CPUs; their tail could not be measured on the loaded machine.

The unit tests of the reactor and the S3 client also pass on Debian's Linux 6.1 under QEMU, with ext4 for `O_DIRECT`.
