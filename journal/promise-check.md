# Checking the promises from outside

## Problem

The simulator, the model and `vdarray bench --check-history` were written with the implementation in view, and none of
them runs on separate machines. A wrong assumption could be in both the array and its checks. `tests/promises` was
written from the promises, the manual and the protocol specifications only.

## Decisions

The options were compared by reasoning; only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| How to check linearizability | A search over orders is exponential in the concurrency. Unique values allow a test on pairs of versions in O(n log n). | Unique values. 950,000 operations take 17 s of CPU time. A test compares it with an exhaustive search. |
| The unit of the check | One register per sector repeats the work up to 512 times per request. | Intervals between request boundaries. The workload uses about 13 boundaries per 256 KiB. |
| The payload of a resend | The original bytes hide which attempt was applied. | New bytes, and the ids of the attempts that it fences. |
| Zeroes, which are not unique | Leaving them out would skip tombstones. | A read of zeroes gets the most favourable zeroing. Only clients with fencing send them. |
| Abandoned connections | Closing them hides late replies, which P3 is about. | They stay open for 20 s, and some deliver their requests late. |
| The object store on separate machines | The stand-in listens on loopback only. | MinIO, on a disk that keeps its data at a power loss. |

## Wrong guesses

- **The first run without log sync reported 0 violations.** The power loss erased the whole array, including its
  creation. The workload timed out, but the record held no wrong reply, and no send after which a stall could be
  measured. A final read that does not complete is now part of the record. With the disks synced once after creation, the
  same build lost acknowledged writes, and the check reported 346 intervals.
- **Removing `RWF_DSYNC` alone proves nothing** on the VMs that we used, where direct writes survive a power loss. For the
  same reason, these runs cannot show that the flag is needed. The simulator's `SyncLogWrites` mutation covers that.
- **The check found neither of the two safety defects that were fixed while it ran.** One needed a drive to be lost and
  replaced within one takeover (`6e7c220`), which lasts a few milliseconds. The other needed a connection reset during a
  pause of about 0.5 s (`c20b799`), and the P3 check only examines pauses of over 3 s. Real processes test the I/O layer
  and the protocols; narrow interleavings need the model and the simulator.

## Checking shard moves

A steady load on 8 volumes moves no shard, and the hosts of a simulator campaign never count as multipath, so no seed moves a shard
between controllers for load. The simulator also runs neither `vmsplice` nor mapped strip files. So the workload now
shifts two hot volumes every 5 s, and one run keeps its files on tmpfs. These runs found four things.

**Replies from a deposed controller (`59afaac`, fixed in `857e71c`).** Two writes reached a controller about 15 ms before
it was isolated. They committed, the successor returned them in reads, and their replies arrived 6.8 s later, when the
partition healed. The controller closed connections with an ordinary shutdown, so its kernel kept retransmitting. No
data was at risk, and the limit of P3 allows a reply that is on its way, but the manual promises a reset. Client
connections now close with `SO_LINGER` 0. The check and the schedule stayed the same, with 8 more isolations at the end.

**Stalls of over 10 s after an object store pause (`857e71c`, fixed in `8c3c067`).** One VM on disk, fault seed 2845816245.

| Stand-in paused | Writes stalled | Other evidence |
|---|---|---|
| 0 to 9.1 s | From 4.9 s to about 19 s | Start-up listings timed out until 14.2 s. The listings of 9 drives all ended at 19.8 s. |
| 0 to 10.7 s | From about 4.5 s, and after a short recovery from 20.2 to 31.0 s | Listings of 5 drives failed at 20.7 to 21.0 s. |

We first assumed that the stand-in stayed blocked on the disk that it shared with every drive. In fact it was serving
requests while [new connections starved in its accept queue](object-store-outage.md). The same scenario stalled
for 5.1 s in the previous run on this VM, whose commit differs only in how client connections close, and for 3.9 and
6.4 s on tmpfs.

**Seed 297671 (`59afaac`, fixed in `04f3657`).** It is the only failure in 300,000 seeds, and lies outside the default range of `make simulate`.
Writes of closed connections are still executed, so resends after a 300 ms timeout keep a backlog alive. The starved shard
wrote 47 segments in the last 7.6 s, and the others 134 to 169. At the end it was fully throttled at half of its share of
the write buffer, while the other shard of its controller held 1.8 shares. Lending let a backlogged borrower hold
an equally backlogged lender below its share; [the fix](overload.md#a-borrower-kept-the-write-buffer) has a unit test.
The seed now passes, but the fix also changes its schedule, so that alone proves little.

**The second stall after a power cut has another cause than slow log devices.** In a trial on `c22fcf1`, one group's
writes stalled for 6.7 s while reads were answered and the sampled drives' appends all took under 100 ms. In the next two
runs, `status` was recorded every second. During stalls of 3.0 and 3.9 s, the fullest log was at 98% or more and
backpressure was 1: flush had fallen behind while every drive refilled, and a 64 MiB log holds about 10 s of this load.

## Two false stalls

The 30 s test failed once on 2 overloaded cores. Both causes were in the check.

- A write that was abandoned at the end of the load was resent 16 s later, after the final read, and answered in 0.1 s.
  The workload now waits for its pending requests before that read, and fails if they are not answered.
- The 10 s started when the fifth drive of a group returned, although a group waits for all 7 after most have restarted.
  Starting the rest took 11 s. The 10 s now start with the last drive, but only if 4 or more had exited; pauses do not count.

The three long runs of `e5aa9c5` were also checked with the earlier rule. It found no further violation, and its longest
stall after a restart of all nodes was 2.2 s instead of 0.9 s.

## Findings on `e5aa9c5`

**Three P4 reports came from clock offsets.** Kills were timed on the drives' VMs, and requests on the client. Three
writes were sent 3 ms after the recorded time of a fourth kill. Twenty minutes later, the clocks of those 4 drives were 11
to 104 ms behind the client's. Correcting one of them, which no clock jump had touched, removes the reports. Because that
offset was measured afterwards, a new run killed 4 drives of a group 16 times with offsets measured before. It had no report
with the correction, and 16 without it.

**Seed 101453 failed its progress check.** All faults have healed by 4.6 s. From 5.8 s, the hosts of one volume
send 264 writes of 7.8 MB in 10 s, with a timeout of 300 ms. Only 19 are acknowledged, the first after 3.8 s, and no read
is sent. The shard's other volumes complete 156 requests, and its backpressure is 1 at the end. As in seed 297671, writes
of closed connections kept the backlog alive. [Abandoned requests](overload.md#abandoned-requests) has the fix.

**Wrong clocks can stall writes.** With both controllers and 4 drives 2 hours off for 12 s, MinIO answered uploads with
`RequestTimeTooSkewed`, and writes stalled for 6 s. One drive or one controller that was 2 hours off for 35 s caused no stall.

**Writes stalled for 7.3 s after an 8 s isolation of the object store had ended.** The cause was not examined.

## Findings on `8f4cdd2` and `1d6f81e`

**A failed removal of a strip file was not retried (`8f4cdd2`, fixed in `1d6f81e`).** Seeds 33964, 123868, 196022 and
200214, of 1 to 300,000, failed `clean storage` with an orphan file. In each trace, the drive's local disk was failing when
the strip was deleted, and the drive did not list its prefix again. That cost space and no data. The real processes could
not show it: their disks get full or slow, but never fail an unlink. The whole check was repeated on the fix.

**The clients hardly reached the cancellation of requests.** They kept abandoned connections open for 20 s. Half of their
path changes now close the connection up to 5 ms after a burst, and changes are twice as frequent, so late deliveries keep
their rate. In a separate probe, 200 writes waited behind a limit of 100/s, and the connection closed after 22 replies.
Through either controller, 23 were applied, and all 200 if `NBD_CMD_DISC` had followed them.

**Clock offsets are now measured before each fault that a node injects**, and after each clock jump or replacement, from
the fastest of 12 round trips to the client. The drives' clocks were up to 134 ms behind, and drifted by up to 1.4 ms per minute.

**Wrong clocks on one controller and one drive are enough to stall writes**, for 5.0 to 6.2 s of a 14 s jump. A controller
uploads a strip in place of its drive, so presumably flush stops only when the bucket rejects both.

**Writes resume about 7 s after an isolation of the object store**, whether it lasted 8 or 23 s. One of 3 s caused no
stall. After the 8 s on `8f4cdd2`, they resumed 16 s after its start, which fits both `object_store.request_timeout` and the
kernel's backoff for a new connection. We did not separate the two. At 8.5 s over NVMe/TCP, this is the stall nearest to the
limit of 10 s.

**Losing the group that holds the catalog stalls the other group too.** When 4 wiped drives of group 0 returned, one
controller went to standby, and 5 of group 1's 8 shards stopped serving. The other 3 still acknowledged writes, two of them
over NBD only. This is beyond the budget, so it breaks no promise.

**Repeated pauses of about 1 s stalled writes for 2.3 s**, and 4.8 s over NVMe/TCP, in the run on disk of `8f4cdd2`. The other
runs of both commits stayed at or below 1.8 and 3.5 s.

## Findings on `6677a6a` and `74c7ce2`

Small reads now share the connections of log appends. So the 18 VMs also served 4 read-heavy volumes, strips were evicted
from the page cache during slow disks and throttled drive links, and 6 drives had their local disk on a separate loop device.
Freezing its backing file system hangs that disk without touching the log device.

**A failed scan of a local disk was not repeated (`6677a6a`, fixed in `74c7ce2`).** Seed 94747, the only failure of 1 to
300,000, left an orphan file. The drive started while its disk was failing, so it never learned of that file. That cost
space and no data. The whole check was repeated on the fix, except the run that wipes 4 log devices, which ran on neither commit.

**A hung local disk blocks the log thread (not fixed).** In a rehearsal, the thread's kernel stack was in `openat`, and 3 hung
disks per group stalled writes for 5.9 s of the 7 s. `d32e095` opens files through io_uring. The stall then started later, and
lasted 2.7 s, again until the disks returned. On `6677a6a`, 4 of 6 log threads were in `io_submit_sqes`, `filemap_read` and
`blk_mq_get_tag`: the inline attempt of a buffered read starts readahead, which waits once the disk's request queue is full.
`IOSQE_ASYNC` should avoid that, and was not tried. With 2 hung disks per group, no volume stalled for over 1 s.

**Wrong clocks gave the stall nearest to the limit:** 9.3 s in the rehearsal, where flush resumed 5 to 7 s after the clocks
were right again, 8.5 s on `6677a6a` and 7.5 s on `74c7ce2`. The last two include `a5d2e8a`, which limits retried uploads, but
single runs do not show its effect. The logs fill in about 10 s, so a longer jump would exceed the limit.

**The fault record hid two scenarios from the stall check.** Three VMs were destroyed with the times of their last restarts,
so an earlier power loss seemed to last until their replacement, and excused every stall in between. A longest stall of 0.00 s
revealed it. The same history was checked again, with those faults ending when the restart was requested, and had no violation.

These were not examined further:

- On `74c7ce2`, one read-heavy volume acknowledged no write for 2.4 s, from 3 s after a controller and 4 drives were killed.
  The takeover had taken 0.1 s, and the drives had rejoined. Such volumes get few writes.
- After two consecutive power cuts, a volume acknowledged no write over NVMe/TCP for 4.1 s, against 0.6 s over NBD.
- A partitioned controller logged `collection skips 1 segments with unreadable blocks` for a shard that its peer had taken
  6 s before. Presumably the new owner had deleted that segment. No client read failed.
- In the rehearsal, an NVMe/TCP client took 7.7 s to reconnect during the final reads of the 19 other volumes. The
  read-heavy volumes now do their final read first.

## Findings on `70c058b` and `c37f8cf`

The 18 VMs now had a nearly full array, and logs larger than the write buffers, so that an outage evicts. Clock offsets were
not measured: outages were recorded as starting 0.2 s later and ending 0.15 s earlier than observed. An isolation of the object
store excused stalls only from about 6 s before the logs were full.

**One slow log device kept a restarted controller without shards (`70c058b`, fixed in `deef6c3`).** Its bucket stayed unverified
for 7.6 s, until two throttled disks recovered. It read the catalog from all 7 drives without a timeout, and a drive replies
only once its metadata is durable. Five replies now suffice. We expected a write stall if the peer then failed, but two
simulated schedules showed none without the fix. The regression test therefore checks that the controller writes a token.
With the fix, the same fault delayed verification by about 4 s.

**A cold start without the bucket stalls for 6.4 s, against 1.8 s on `70c058b`.** The controller took 2.1 s to start, of which 1 s
was its object store check, and 1 s for the takeovers. The check for old log devices then waited 3 s for the bucket.

These were not fixed:

- After a takeover with full logs and no bucket, `status` said `degraded` and "writes stall in 0 s" for about 5 s while writes
  already waited. It then said `stalled`, with a flush lag that counted from the takeover.
- On `70c058b`, a controller yielded as slow to its idle peer while it flushed the backlog of an outage. No volume stalled for 2 s.
- A power loss leaves about 20 torn strips in each slot file, which is never synced. They are repaired and logged like corruption.

## Checking snapshots, the audit log and encryption

| Question | Options | Choice |
|---|---|---|
| A snapshot's contents | Stopping the load gives exact contents, but tests no barrier. | It is a read that lasts as long as its command, so the history check applies unchanged. |
| One instant for all volumes | Registers are checked separately, so each sector could use another instant. | The last send among its writes must precede the first acknowledgment or read of a write that it lacks. Dependent writes during the command narrow that interval to a few milliseconds. |
| Clones and rollbacks | A concurrent history per clone would need a process each. | One sequential writer and an exact model. |
| A command that fails | It may still take effect, even after its repetition. | Creations are repeated under one name. A clone is retired after a failed rollback or deletion. |
| Plaintext | The sectors' bodies are random, and have no common pattern. | An 8-byte marker starts every sector. |
| Fault times on separate machines | Clock offsets gave false reports before. | Each VM reports its node's state to the client every 20 ms. Outages end 0.15 s earlier than observed, and silent ones also start that much later. |

To test the check on a real array, a wrapper split each snapshot into concurrent commands of one volume, turned encryption off,
and dropped one audit record. In 40 s the check reported 25 inconsistent snapshots, 671 files with plaintext, and that record.
On 2 cores, the 30 s run takes 46 and 48 s in all, against 45 and 46 s before.

## Findings on `717d4c1` and its predecessors

**`array expand` failed after `array rotate-secret` (`d77115d`, fixed in `4160c1a`).** New drives refused the controllers' probe
until those restarted. It needed no fault, only both commands on one array.

**`status` was `healthy` while it named volumes that lacked a copy (`996f53f`, fixed in `59b7bae`).** That violated P7 in 7 of 487
samples, typically for 1 s after a refill. On `8d92793`, 17 samples were flagged, without a record of the field. On `717d4c1`, none of 1,202 was.

**`array verify` failed on a whole array (`8d92793`).** Its reads overloaded the object store, two drives' requests timed out, and it
reported that not every segment was whole. A repetition passed. With `b13908b`, the first attempt passed.

**The stall after the end of the load is a slow reconnection.** It recurred with 5.8 s. An NVMe/TCP client changed paths as the load ended, with 3
writes pending, and no other client of that volume had any. It needed 5.8 s to connect, while the other 15 volumes read about
2 GiB. Its handshake has over 20 round trips and a timeout of 2 s. The resends were answered within 0.16 s. The 7.7 s on `e14dcef` had the
same circumstances. We did not separate the queueing in the network from that in the controllers. The check still counts this time.

**The 6.6 s after 4 drives of a drive group were killed** were 3.4 s for the slowest drive's start, 0.3 s for the takeovers, and 2.9 s
until three shards indexed their records. Presumably those waited for the bucket, in the check for old log devices: two drives logged
unanswered requests then. The same fault took 3.4 and 2.6 s in the two earlier runs.

**The audit check gave one false report, on `80306a2`.** An undeletion succeeded as a third drive failed, and its record's result stayed
`unknown: running or interrupted`. The manual allows `unknown`, and the check compared the whole text with that word. It now compares
the part before the colon. The same record then had no violation.

**A run with 1.25 GiB of capacity filled up after 7 minutes.** At its end 1.1 GiB was live, of which snapshots retained 423 MiB. The check reported
846,557 I/O errors, of which those that we read were `ENOSPC`, and 3 failed actions: two writes with `ENOSPC`, and the undeletion of a purged
clone. The manual describes both. Its other checks passed, with a longest stall of 5.9 s over one protocol.

These were not fixed or examined:

- A controller yielded as slow to its idle peer after the 90 s outage of the object store, as on `70c058b`. Another did so after 3 drives
  returned from a pause.
- One `array create` on the 18 VMs failed, and its message was lost. A later one failed because MinIO had not yet started.

The record of the 18 VMs has 194 node faults. Of these, 17 are a power loss that was also seen as a kill, so the manual counts 177.

| Commit | Machines | Duration | Operations | Node faults | Violations |
|---|---|---|---|---|---|
| Near `bb70128`, without the new checks | 1, on tmpfs | 5 min | 1,198,550 | 235 | 0 |
| `8d92793` | 1, on tmpfs, with network threads | 6 min | 1,438,889 | 297 | 0 |
| `8d92793` | 1, on disk | 6 min | 1,349,902 | 218 | 0 |
| `8d92793` | 18 | 15 min | 1,764,852 | 155 | P7 |
| `d77115d` | 1, on tmpfs | 5 min | 1,200,894 | 203 | 0 |
| `d77115d` | 1, with two expansions before any rotation | 2.5 min | 645,577 | 111 | 0 |
| `d77115d` | 1, on tmpfs, with network threads and 8 MiB strips | 7 min | 1,737,005 | 294 | 0 |
| `d77115d` | 1, with small logs and disks, and bucket errors | 7 min | 1,568,932 | 268 | 0 |
| `996f53f` | 1, with two expansions, which needed repetitions | 3 min | 856,587 | 120 | 0 |
| `996f53f` | 18, without power losses or network faults | 8 min | 991,745 | 72 | P7 |

## Earlier runs

| Commit | Machines | Duration | Operations | Node faults | Violations |
|---|---|---|---|---|---|
| `cd89e2d` | 1 | 15 min | 2,296,377 | 632 | 0 |
| `cd89e2d` | 18 | 9.5 min | 951,830 | 96 | 0 |
| `6e7c220` | 1, overloaded on 4 cores | 15 min | 3,240,290 | 554 | 0 |
| `6e7c220` | 18 | 10 min | 953,808 | 106 | 0 |
| `6e7c220` | 1, with small logs and disks, and injected latency | 6 min | 937,295 | 338 | 0 |
| `c20b799` | 1 | 30 min | 4,697,528 | 1,392 | 0 |
| `c20b799` | 18 | 20 min | 2,027,377 | 223 | 0 |
| `59afaac` | 1, on disk | 31 min | 6,590,122 | 1,227 | 0 |
| `59afaac` | 1, on tmpfs | 31 min | 7,117,671 | 1,420 | 0 |
| `59afaac` | 18 | 22 min | 2,451,008 | 184 | 2, of P3 |
| `857e71c` | 1, on disk | 30 min | 5,749,258 | 1,045 | 41 stalls, of up to 14.2 s |
| `857e71c` | 1, on tmpfs | 30 min | 6,733,447 | 1,311 | 0 |
| `857e71c` | 18 | 23 min | 2,523,674 | 192 | 0 |
| `04f3657` | 1, on tmpfs | 90 s | 350,369 | 73 | 0 |
| With the fix of `8c3c067` | 1, on disk, twice | | 13.2 million | 2,576 | 0 |
| `e5aa9c5` | 1, on disk | 30 min | 6,659,567 | 1,131 | 0 |
| `e5aa9c5` | 1, on tmpfs | 30 min | 7,008,489 | 1,579 | 0 |
| `e5aa9c5` | 18 | 22 min | 2,282,594 | 202 | 0, after the clock correction |
| `d62d579` | 1, on disk | 30 min | 6,519,079 | 1,261 | 0 |
| `8f4cdd2` | 1, on disk | 30 min | 6,380,677 | 1,398 | 0 |
| `8f4cdd2` | 1, on tmpfs | 30 min | 6,758,846 | 1,473 | 0 |
| `8f4cdd2` | 18 | 24 min | 2,374,437 | 233 | 0 |
| `1d6f81e` | 1, on disk | 30 min | 6,631,700 | 1,308 | 0 |
| `1d6f81e` | 1, on tmpfs | 30 min | 6,976,619 | 1,435 | 0 |
| `1d6f81e` | 18 | 22 min | 2,217,460 | 233 | 0 |
| A rehearsal before `d32e095` | 18 | 11 min | 2,050,537 | 129 | 0 |
| `6677a6a` | 1, on disk | 30 min | 6,470,184 | 1,060 | 0 |
| `6677a6a` | 1, on tmpfs | 30 min | 6,712,209 | 1,438 | 0 |
| `6677a6a` | 18, of which none was destroyed | 36 min, 19 with faults | 6,895,294 | 196 | 0 |
| `74c7ce2` | 1, on disk | 30 min | 6,353,466 | 1,286 | 0 |
| `74c7ce2` | 1, on tmpfs, with network threads | 30 min | 6,468,763 | 1,255 | 0 |
| `74c7ce2` | 18 | 22 min | 3,955,199 | 221 | 0 |
| `70c058b` | 1, on disk | 9 min | 2,093,261 | 405 | 0 |
| `70c058b` | 18 | 9 min | 1,048,579 | 102 | 0 |
| `70c058b` | 18, with bucket damage and full logs | 5.5 min | 678,058 | 28 | 0 |
| `c37f8cf` with `deef6c3` | 1 | 18 min | 4,201,124 | 707 | 0 |
| `c37f8cf` with `deef6c3` | 18, with bucket damage, duplicate nodes and a drill | 17 min | 1,989,322 | 153 | 0 |
| `e14dcef` | 1 and 18 | 3 min each | 995,649 | 173 | 0 |

On `74c7ce2`, with 64 MiB logs, the longest stalls were 7.5 s with wrong clocks, 7.3 s in a partition that left each controller
without 3 drives of a drive group, and 7.2 s after an isolation of the object store. Simulator seeds 1 to 300,000 passed. A build
without log sync lost power on all 18 VMs 11 s after its last sync, and the check reported 2,103 lost writes and 3 stale reads.

On `e5aa9c5`, the longest stall was 7.8 s, and seed 101453 was the only failure in 180,000. Without log sync, the check
reported 244 lost writes on that commit, 1,099 on `8f4cdd2`, and 1,158 on `1d6f81e`.

Simulator seeds 200,001 to 300,000 passed on `04f3657`. On `857e71c`, a takeover with 4 slow log devices stalled for 4.8 s.

Those up to `c20b799` showed some behaviour that breaks no promise:

- A controller whose link was limited to 5 Mbit/s was deposed, rejoined once it was idle, and was deposed again. That
  stalled writes for 3.9 s.
- After every node lost power, single volumes stalled again for 2 to 6 s, a few seconds after service had resumed. All
  drives were refilling then, on the disk that also held their logs. [The simulator reproduces it](takeover-timing.md).
- Under heavy load without a fault, `status` briefly reports `degraded`, with a few strips to refill.

## Speed on separate machines

`vdarray bench` without faults on the 18 VMs: 4 KiB writes to 32 volumes, 4-core controllers with 2 workers, and 1-core
drives. Each cell is the range of 3 runs of 5 s. The two commits ran 50 minutes apart, partly on different VMs, so the
columns do not compare them.

| Load | `6e7c220`: p50, p99 in ms | `c20b799`: p50, p99 in ms |
|---|---|---|
| 1,000/s | 6-7, 14-22 | 11-13, 28-38 |
| 5,000/s | 7-8, 20-30 | 12-14, 39-83 |
| 10,000/s | 9-10, 36-52 | 11-14, 50-64 |
| 20,000/s | 14-17, 66-485 | 14-22, 89-117 |
| Queue depth 1 | 7-9, 16-19 at 106-122/s | 8, 15-20 at 113-119/s |
| Queue depth 1,024 | 18-24, 129-158 at 28,000-30,000/s | 25-38, 112-147 at 22,000-30,000/s |

These figures describe the VMs more than the array. Their network is tunnelled in user space, with a round trip of at
least 2 ms, and a write needs two. Near the peak, the tunnel processes used more CPU than `vdarray` on the sampled controller
and drives, and those drives spent 65% of their time waiting for a loop device that held both log and strips. In the
`c20b799` runs the load generator itself was 3 to 11 ms late at p99, against under 1 ms before.
Alternating the old (`cd89e2d`) and new generators on one VM, 3 times each, showed no such difference.

## Results of version 0.2

These runs are of version 0.2, with a check that excused more stalls. They missed the bugs that `tests/reproductions` shows, so they
say nothing about those faults or the [known issues](../README.md#known-issues).

No run lost a write, returned wrong data or stalled for 10 s, and no node exited by itself. The two long runs are of
`c37f8cf` with the fix `deef6c3`. A node fault is one fault on one node.

| | One 8-core VM | 18 VMs |
|---|---|---|
| Fault seed | 3496176623 | A fixed schedule |
| Duration | 18 min | 17 min |
| Operations checked | 4,201,124 | 1,989,322 |
| Resent writes | 94,810 | 24,676 |
| Writes sent to a deposed controller | 7,414 | 1,042 |
| Writes sent beyond the budget | 19,993 | 7,846 |
| Node faults | 707 | 153 |
| **Violations** | **0** | **0** |

The 18 VMs were 2 controllers with 4 cores, 14 drives with 1 core, MinIO and the client. Their network is tunnelled, with a
round trip of about 2 ms, and their processor speeds differ. They served 16 volumes at `--rate 1600`, with 256 MiB logs and
96 MiB write buffers. Another 16 volumes held 4.7 GiB of static data, so that 65 to 72% of the capacity was live and over 80% used.

At the end, `status` was `healthy`, `array verify` found nothing to repair, and the static data was unchanged. A drill restored
a hold under load, and the 4 static volumes that it read were identical (P6). `status` was sampled every second, and was never
`healthy` while it reported missing strips, a non-member drive or a stale restore point (P7).

The later commit `e14dcef` ran for 3 minutes in each setup, without power losses or network faults: 995,649 operations, 173 node
faults and no violation. On the 18 VMs, one volume acknowledged no write for 7.7 s after the load had ended, during the other
volumes' final reads. Those reads [had saturated the client's link](stall-during-final-reads.md), to judge by a reproduction on one machine. The next longest stall was 3.6 s, after a return from beyond the budget.

### Longest stalls

The longest time in seconds for which a volume acknowledged no write, counted as for P5. The second figure is for NVMe/TCP
alone, and includes its client's timeout of 1 to 3 s. **The 2 s goal was not met** wherever a figure exceeds it.

| Fault | One VM | 18 VMs |
|---|---|---|
| None in the last 5 s | 0.2, 0.3 | 0.8, 1.4 |
| Controller killed, with two drives per drive group killed, blank or on old log devices; also during refill | 0.4, 0.6 | 0.8, 1.1 |
| Controller paused, isolated, destroyed or without power; also with two drives, or during takeover or failback | 1.3, 2.7 | 1.4, 3.1 |
| Controller cut off from its peer or in one direction, with 20% packet loss, or on a 5 Mbit/s link | | 1.8, 2.0 |
| Controller failure with two slow disks, or with all disks full | | 0.8, 1.6 |
| Clocks 2 hours wrong on both controllers and 6 drives | | 0.6, 1.1 |
| Duplicate nodes, 700 deleted objects, or a bucket rolled back by 15 s | | 0.5, 1.4 |
| Controller failure while its peer, or every node, has no bucket for 30 to 38 s. In the second case writes had been evicted. | | 1.2, 1.5 |
| After an object store outage with a failed controller. On 18 VMs it lasted 75 s and filled the logs. | 2.2, 2.2 | 2.9, 3.3 |
| After a return from beyond the budget, such as a power cut of every node | 0.7, 0.8 | 3.2, 3.2 |

### Not run

- On these commits: hung disks, network threads, tmpfs, HTTPS, an expansion under faults, the loss of 3 log devices of a drive
  group, and the actions that `status` advises. Nor was the build without log sync repeated, which must fail the check.
- A disk with a volatile cache. At a power loss these VMs drop unsynced buffered writes but keep direct writes, and the object
  store's disk lost nothing. Only the simulator covers that.

## Versions 0.3 and 0.4

An independent model tester recorded this run of version 0.3.0 on one shared 32-core VM, and checked it with a checker of its own. That checker
detected planted corruption, false zeros, stale reads, lost writes and discards, torn writes, and a stall. A 15-minute run of 0.4.0 had no data
violation in 3,247,190 operations with 596 faults, and one untraced read stall of 21.2 s in a bucket outage.

| | |
|---|---|
| Duration and fill | 31 min, at a median of 74.5% live data |
| Operations | 3,695,908, a third of them over NVMe/TCP. They include 523,543 sector writes, 179,414 unaligned 64 KiB writes and 125,593 discards. |
| Faults | 1,014: kills, pauses, power cuts, wipes, old and corrupt logs, disk damage, partial partitions and bucket outages |
| Data violations, I/O errors | 0, 0 |

| Stalls of over 10 s | Length | Cause |
|---|---|---|
| 13, of writes | 14.5 to 43.3 s | Full logs without the bucket |
| 3, of reads and writes | 14.3 to 19.3 s | A power cut during a bucket outage |
| 1, of reads | 39.9 s | [Overfilled local disks](full-disks-stopped-reads.md) during a bucket outage |
