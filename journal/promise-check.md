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

## Earlier runs

| Commit | Machines | Duration | Operations | Node faults | Violations |
|---|---|---|---|---|---|
| `cd89e2d` | 1 | 15 min | 2,296,377 | 632 | 0 |
| `cd89e2d` | 18 | 9.5 min | 951,830 | 96 | 0 |
| `6e7c220` | 1, overloaded on 4 cores | 15 min | 3,240,290 | 554 | 0 |
| `6e7c220` | 18 | 10 min | 953,808 | 106 | 0 |
| `6e7c220` | 1, with small logs and disks, and injected latency | 6 min | 937,295 | 338 | 0 |

They showed some behaviour that breaks no promise:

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
