# Telling a slow drive from a slow system

## Problem

A paused drive must not stall flush or reads. A fixed timeout cannot tell it from a slow object store, a slower network or
general overload. In those cases every request would be repeated elsewhere, and a rebuilt read costs 6 reads.

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Decision | Chosen | Rejected |
|---|---|---|
| When a strip write is late | Relative to its own segment: twice the time of the fourth strip, plus 100 ms. | A fixed timeout marks all drives as slow when the object store is. Pings miss a drive whose uploads are slow. |
| Who retries an upload | The controller. A drive makes one attempt. | A retrying drive holds strips during an outage, also for a deposed controller. |
| Hedge delay of a read | 3 times a running median over all drives, at least 600 us. | A mean and variance, as in TCP, are dominated by the replies of a resumed drive. Without those replies they never learn a slower network. |
| How long a drive is avoided | Until it answers its overdue requests; writes wait 500 ms more. | A fixed penalty needs probes, and each probe of a paused drive delays a read. |
| Limit on hedging | No rebuild unless 5 other drives are responsive. | A token bucket needs a rate that fits both one paused drive and overload. |
| Who deletes an object | The drive, with the controller as the fallback. | If only the controller deletes, a resumed drive completes its queued upload afterwards and leaks the object. |

Bypassing a drive moves as many bytes as the normal path: controller to bucket to drive, in place of controller to drive to
bucket. So a wrong suspicion is cheap.

## Measurements

In simulation (`tests/unit/strips`), a paused drive delays one segment by under 200 ms, and causes 1 hedge in 500
sequential reads, none of which takes 2 ms. Round trips of 0.6 ms or 10 ms cause no hedge once the median has adapted.
When all drives suddenly take 20 ms, fewer than 40 of 2,000 concurrent reads are hedged or rebuilt.

One run on real processes used the `saltmarsh` profile with half its working set and smaller devices, 100,000 requests/s
and 50% reads. Other jobs held the load average near 60 on 32 cores, so p99 was about 10 ms in both periods, and only the
counts are informative. Each period lasted 9 s and had about 450,000 reads.

| Period | Hedged reads | Rebuilt reads | Strips that a controller uploaded |
|---|---|---|---|
| Undisturbed | 1,213 | 560 | 7 of about 3,460 (injected 503s) |
| One drive paused for 200 ms in every second | 1,363 | 7,436 | 128 of about 4,900 |

So CPU starvation alone hedged 0.3% of reads.
