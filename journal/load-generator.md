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

One thread with its quarter of the reference volumes, against a server that only acknowledges, on a machine with a load
average of 26 to 41, two runs:

| Offered per thread | Achieved | Median send delay |
|---|---|---|
| 62,500 | all | 6 to 12 us |
| 125,000 | all | 108 and 335 us |
| 400,000 | 174,000 and 158,000 | |

So 4 threads can offer 500,000 writes/s, but at about 70% utilization, where their own queueing is a visible part of the
latency. Most of the time is the kernel's: with 100 connections per thread nearly every write is one TCP send, which on
loopback includes the receiver's protocol processing. The largest item in user space is generating the data. The report
includes `send_delay_us` so that a saturated generator is visible.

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
