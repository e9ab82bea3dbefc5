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
- **The check did not find the one known safety defect.** Commit `cd89e2d` could drop a record if a drive was lost and
  replaced within one takeover (fixed in `6e7c220`). It passed 3.2 million operations and 728 node faults. A takeover
  lasts a few milliseconds, and real processes rarely restart within one.

## Earlier runs

| Commit | Machines | Duration | Operations | Node faults | Violations |
|---|---|---|---|---|---|
| `cd89e2d` | 1 | 15 min | 2,296,377 | 632 | 0 |
| `cd89e2d` | 18 | 9.5 min | 951,830 | 96 | 0 |
| `6e7c220` | 1, overloaded on 4 cores | 15 min | 3,240,290 | 554 | 0 |
| `6e7c220` | 18 | 10 min | 953,808 | 106 | 0 |

They showed some behaviour that breaks no promise:

- A controller whose link was limited to 5 Mbit/s was deposed, rejoined once it was idle, and was deposed again. That
  stalled writes for 3.9 s.
- After every node lost power, single volumes stalled again for 2 to 6 s, a few seconds after service had resumed. All
  drives were refilling then, on the disk that also held their logs. We did not establish the cause.
- Under heavy load without a fault, `status` briefly reports `degraded`, with a few strips to refill.
