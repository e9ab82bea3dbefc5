# Telling a slow drive from a slow system

## Problem

A paused drive must not stall flush or reads. A fixed timeout cannot tell it from a slow object store, a slower network or
general overload. In those cases every request would be repeated elsewhere, and a rebuilt read costs 6 reads.

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Decision | Chosen | Rejected |
|---|---|---|
| When a strip write is late | Twice the time of its segment's fourth strip or the group's recent peak, plus 100 ms. | A fixed timeout marks all drives as slow when the object store is. Pings miss a drive whose uploads are slow. |
| Who retries an upload | The controller. A drive makes one attempt. | A retrying drive holds strips during an outage, also for a deposed controller. |
| Hedge delay of a read | 3 times a running median over all drives, at least 600 us. | A mean and variance, as in TCP, are dominated by the replies of a resumed drive. Without those replies they never learn a slower network. |
| How long a drive is avoided | Until it answers its overdue requests; writes wait as long again, up to 500 ms. | A fixed penalty needs probes, and each probe of a paused drive delays a read. |
| Limit on hedging | No rebuild unless 5 other drives are responsive. | A token bucket needs a rate that fits both one paused drive and overload. |
| Who deletes an object | The drive, with the controller as the fallback. | If only the controller deletes, a resumed drive completes its queued upload afterwards and leaks the object. |

Bypassing a drive moves as many bytes as the normal path: controller to bucket to drive, in place of controller to drive to
bucket. We concluded that a wrong suspicion is cheap, which was wrong; see the last section.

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

## Shortage of CPU

With the reference array short of CPU, controllers uploaded 2,074 of about 21,000 strips themselves in 10 s, and the drives
downloaded 1.9 GB again. A download costs a drive more than a normal write, and `status` kept changing to degraded.

| Cause | Change |
|---|---|
| Reads and writes shared a link, so a collection read that was 50 ms late made writes avoid the drive. | Writes have their own links. Bulk reads hedge after 100 ms. |
| One late strip looked like a slow drive, although all drives were late in turn. | The deadline also follows the third highest of the drives' recent peak latencies. |
| Any delay cost 500 ms of bypass. | The bypass lasts as long again as the delay. |
| Without 4 strips in 3 s, all were uploaded again: 2,655 in under 2 s while the object store was overloaded. | That limit is 30 s. Heartbeats find silent drives. |

The changes were not measured one by one. With all but the 100 ms, a run at the same rate had 20 direct uploads in 10 s,
which matches the injected 503s, and no download; but the cheaper byte path had also eased the shortage. Six small arrays
that ran at the same time give a fairer comparison. Three of the four builds with the old rule made 43 to 74 direct uploads
and downloaded 26 to 67 MB, and one made 3. The two with the new rule made 2 each.

| Fault, one run each | Flush, MB/s of strips | Unflushed | Growth of the nodes' memory |
|---|---|---|---|
| None, 250,000 writes/s | about 2,100 | 150 to 190 MB | |
| 200 ms pause in every second | 1,840 to 2,460, no bypass | at most 330 MB | 24 MB |
| 5 s pause | 1,990 to 2,350 | at most 230 MB | 155 MB |
| 60 s pause, at 30,000 writes/s on a small array | about 240, as undisturbed | about 20 MB | 73 MB |
| Two drives down, on that array | about 250 | about 20 MB | none in the controllers |

Collection kept running in each, with its reads rebuilt from parity.

## A frozen drive behind saturated logs

`SlowDriveTest` gives one log device 10% less bandwidth under saturation for 2 simulated minutes, and then freezes it. The p99 was 30.8 ms
undisturbed, 31.2 with the slow drive and 31.3 with the frozen one. The test's first limit on the bytes queued for the frozen drive was a
guess of 256 KiB, and it failed with 415 KB: the drive kept receiving fragments until `array.failure_timeout`. The limit was then raised
to 640 KiB, and the product was not changed.

With the committed queue depth of 3, the peak was only 8 to 32 KB over 16 seeds, so the test no longer showed the fault. A depth of 12 does:
491 KB. Appends then take 100 ms, the resend delay is capped at 40 ms, and so every record is overdue and goes to all seven drives.

| Option, at depth 12 | Peak | p99 undisturbed |
|---|---|---|
| Unchanged | 491 KB | 149 ms |
| No cap on the resend delay | 69 to 257 KB over 6 seeds | 183 to 186 ms. With four silent drives nothing is ever resent |
| No resends to a drive that is twice as far behind as a quorum, and over 40 ms. Chosen | 21 to 69 KB over 10 seeds | 145 to 162 ms |

The test now runs both depths, with the limit of 256 KiB.
