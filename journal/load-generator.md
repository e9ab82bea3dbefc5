# The load generator and its checkers

## Problem

The benchmark must offer up to 500,000 writes/s from 4 of the 32 cores, report latency without coordinated omission, and
verify the data. Fault tests and the simulator need an exact checker for histories with zeroing and unanswered writes.

## Overload

| Option | Result |
|---|---|
| Queue every arrival | Memory grows without limit. Not built. |
| Drop arrivals when too many are pending | Hides the latency of exactly the worst requests. Not built. |
| Draw the next arrival only when it can be sent, and keep its scheduled time | Chosen. A backlog is one timestamp. |

The cost is head-of-line blocking: a stalled volume that fills the pending limit delays the other volumes of its thread.
That errs against the array.

## Cost per write

Four threads with the 400 reference volumes, against a server on 8 other CPUs that only acknowledges, after 400 us. The
VM was shared with builds, and its host with other tenants; the phases lasted 2 s.

| Change | Share of the threads' time at saturation, before | After |
|---|---|---|
| Generate 8 words at a time with AVX-512 | 7.3% | 1.2% |
| Draw each target one request ahead, and prefetch its 16 bytes of verifier state | 5.8% | 0.8% |
| All user-space code of the program, also with a heap of huge pages | about 30% | 20% |

The kernel has 75%. With 100 connections per thread nearly every write is one TCP send, which on loopback includes the
receiver's protocol processing. The quietest run after these changes:

| Offered over NBD | Send delay p50 | p99 | p99.9 |
|---|---|---|---|
| 100,000 | 1 us | 13 us | 38 us |
| 250,000 | 2 us | 36 us | 343 us |
| 400,000 | 6 us | 107 us | 473 us |
| 600,000 | 34 us | 375 us | 735 us |

On a busy host, 450,000 already overloaded it. Closed loops reached 570,000 to 1,040,000 writes/s over NBD, and 1,440,000
over NVMe/TCP, whose 8 connections per thread carry many writes per send. Above about 400,000 writes/s over NBD, the
generator's own queueing is thus a visible part of the latency. The report includes `send_delay_us` for that reason.

`[[gnu::target_clones]]` was the first choice for the AVX-512 copy, but clang 19 then omits inline functions that only
the clones use, and the link fails.

## One prefill for many scenarios

A prefill and a verification take 15 to 40 s, which is more than most scenarios. `--interactive` keeps the verifier's
state in one process while a script kills nodes between phases. Saving that state to a file was not built: it needs a
format, and the prefill could not be trusted after an interrupted run.

## Checking histories

Linearizability of a register is NP-complete in general, and takes O(n log n) if all written values differ. Tags make
them differ, except for zeroing.

| Option | Result |
|---|---|
| Search over orders | Exponential in the unanswered writes, which stay concurrent with everything after them. |
| Match each zero read with any zeroing that could explain it | Misses a zeroing that is applied twice. |
| Cluster test for tagged writes, then a greedy schedule for zeros | Chosen. A unit test compares it with exhaustive search on 200,000 random histories. |

Sectors between two request boundaries have the same accesses, so one check covers them all. A resend is a new write
with a new tag: both attempts can apply, with another client's write between them.

The reference benchmark uses 16 bytes per block instead of a history, which would fault in about 1 GB on the polling
threads during a 60 s run at 500,000 writes/s.

## Wrong guesses

- The fault tests first bounded the longest silence of a volume. With three drives dead it was 0.3 s, although writes
  were stalled for over 2 s, because reads continued. They now bound the latency of every request.
- The progress line first showed the latency of the requests scheduled in the last second, which cannot exceed 1 s. It now
  shows that of the replies received.
- A signal that arrived while a script removed its array left the array's files on tmpfs, and the next run exhausted
  memory. Clean-up now ignores signals.
