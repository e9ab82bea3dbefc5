# Giving a replay the controller's memory and flush

## Problem

At 083cb1d the replay of 8.3 GB took 8.9 s, where 5 s are required, and that pool had no garbage. What does not fit in memory must be flushed,
so [the roofline](write-cache.md#roofline-for-8-gb) was 5.9 s. The scenarios now fill the pool with garbage first, which adds half to the cost
of flush.

The inherited shards had 1.5 GB for records, and shared flush with the survivor's own writes. With 3.2 GB and all of a flush of 1.3 GB/s, the
other 5.1 GB take 3.9 s.

## Options

| Option | Verdict |
|---|---|
| Call the replay finished once the records are indexed | Rejected: it changes only the figure. That time is reported as `readable_s`. |
| Skip records that later ones overwrite | Not built. It would skip 56% here (computed), only because the working set is small. A checkpoint in between would not be a prefix of the writes. |
| Map a log on tmpfs instead of reading it | Not built: no real device would gain. |
| **Lend memory between workers, and flush by age across the controller (chosen)** | Newer writes are evicted and read back meanwhile, so the whole backlog is gone no sooner. |

## Steps

Machine A, 8.3 to 8.5 GB, 250,000 writes/s, at most 0.14 CPUs stolen. The rows are cumulative, were not alternated, and include unrelated
changes. The logs had 2.5 to 3.25 GiB, to fit the machine's memory. The first two rows were profiled.

| Change | Readable | Replay | Worst second's p99 from 3 s |
|---|---|---|---|
| Lending; a flush is deferred unless a log asks for it | 0.92 s | 8.7 s | 9.6 ms |
| Deferral by age; 82% of the buffer for records instead of 72%; a bounded trim; 64 header fetches in flight instead of 8 | 0.45 s | 5.4 s | 12.6 ms |
| [Cheaper collection](garbage-collection.md) | 0.35 s | 4.9 s | 17.5 ms |
| b5b7ff0, two takeovers on one array | 0.34, 0.34 s | 5.0, 5.1 s | 168, 1.9 ms |

- **The logs' flush requests were a wrong signal.** They name every shard that is a quarter of the log behind, and cover all its records, so
  little was deferred. A memtable now waits if it is newer than the replay's oldest record, whose age is estimated from the checkpoint.
- **Each checkpoint scanned a drive's whole index** of the shard. That took 0.36 CPUs of the log threads, and is no longer in their profile.
- **Every write during a catch-up was evicted and read back,** because memory held strictly the oldest records. Catching up after the pause of
  5 s took 25.8 s in the first row's build and 5.6 s in the last, which also has the cheaper collection. We did not separate the two.
- **Heaps stayed at each thread's peak.** Slabs and strips now return to process-wide stacks. After the pause, controllers had 4.2 and 4.0 GiB
  when only slabs were shared. We have no figure for the strips alone: the last build preallocates 4 GiB, and grew by 56 MB.
- **The survivor peaks at 6.4 GiB,** and had 5 GiB preallocated. Its spikes came in an array's first takeover, so we inferred page faults, and
  raised the default to 7 GiB. Machine A has no takeover with that.

## What failed

| Attempt | Result |
|---|---|
| A drive's sweep pauses for longer when its timer fires late | Replay 6.7 and 7.0 s. Both runs had the overload described below. |
| Pauses of 160 us instead of 60, and fetches of half the size | Replay 6.3 s; the smaller logs throttled that run. |
| Prefetching the next payload of a backlogged flow, and of a commit | No difference in alternate seconds of an overload. It was on in the runs of b5b7ff0. |

## Open

- **A slower machine cannot serve the load and catch up at once.** On machine B, whose undisturbed p50 is 610 us against 480, all five
  takeovers left queues of seconds, although the backlog mostly shrank. Reading 1.2 GB/s back cost the log threads 2.1 of their 7 CPUs on A,
  before the logs had huge pages. In one overloaded run on A, the busiest worker was saturated at about 50,000 writes/s: its copies and
  encryption cost 3 to 4 times as much, presumably because queued payloads had left the cache. B was not profiled. Catch-up has no
  feedback from foreground latency, which is the next thing to build.
- `store-slow` met its target for 18 s on A, and was throttled on B. Before the cheaper collection, A was throttled too.
- With the bucket paused, 8 GB cannot be in 4 GiB of memory or in the bucket. The logs of 3.25 GiB reached 80% after 4.7 s.
- A read probes every memtable of its shard, of which this backlog has up to 400.

## Runs

Consecutive lines shared an array. All data was verified.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
# Machine A, a build shortly before b5b7ff0, with 2.75 GiB logs
store-slow 250000 250098 449 887 2335 8438 1935 1751 40 92 1.53 1 1 0.0 peak_unflushed_gb=0.8 peak_disk_share=0.96 p99_ms=0.6,0.6,0.6,0.6,0.8,0.7,0.7,0.7,0.7,0.7,0.7,0.7,0.8,1.9,1.3,0.8,0.7,1.7 replies_k=250,249,250,250,249,250,250,251,251,251,250,250,250,250,250,250,250,251
# Machine A, b5b7ff0 with a trace and the prefetches, and 2.5 GiB logs
controller-killed 250000 250257 599 195583 385023 507883 385023 397311 120 100 1.49 1 -344 0.13 stall_ms=416 stored_share=0.94 unflushed_gb=8.3 replay_s=5.0 flushed_s=8.6 catch_up_s=- readable_s=0.34 rate_after_3s=249264 p99_after_3s=167935 events=failed@0.9,resumed@0.9,replayed@5.9,flushed@9.5 p99_ms=385,332,3.8,9.5,1.5,168,2.3,13,57,142 replies_k=231,269,251,249,249,251,251,249,251,251
controller-killed 250000 249934 611 137215 391167 533977 387071 434175 139 100 1.5 1 -319 0.08 stall_ms=422 stored_share=0.94 unflushed_gb=8.3 replay_s=5.1 flushed_s=8.2 catch_up_s=- readable_s=0.34 rate_after_3s=249433 p99_after_3s=1927 events=failed@0.9,resumed@0.9,replayed@6.0,flushed@9.1 p99_ms=387,227,2.0,2.4,1.5,1.9,1.9,1.4,1.4,1.4 replies_k=231,269,250,250,249,250,251,250,250,250

store-outage 250000 161384 1048575 12189695 15466495 15480348 15456569 15466495 8912895 136 2.96 1 267 0.02 unsent=2012203 resume_s=0.2 read_p99=13055 read_max=36115 events=paused@2.8,stalled@15.3,resumed@18.4 p99_ms=2.1,1.0,1.8,170,1.4,0.8,0.7,0.8,0.8,0.9,0.8,0.8,12124,15401,15457,12576,12255,12059,11338,10551,7004,5997,5004,3998,2998,1999 replies_k=250,250,250,249,250,250,249,249,251,250,249,251,201,39,1,0,0,0,62,144,176,67,86,145,152,126
# Machine A, fde89e9 without the few commits that it was last rebased over
store-pause-5s 250000 250042 515 3263 42239 72768 46847 11967 155 94 1.49 1 53 0.12 unflushed_gb=5.5 catch_up_s=5.6 controller_growth_mb=56 drive_growth_mb=111 events=paused@3.0,resumed@8.0,caught-up@13.6 p99_ms=1.2,1.8,1.0,1.5,0.9,0.9,5.2,1.0,47,2.5,1.3,5.1,1.0,1.9,0.8 replies_k=250,250,251,250,249,250,250,250,250,250,250,251,250,249,250
undisturbed 250000 249597 481 799 3231 7851 1003 2095 73 93 1.44 1 4 0.04 p99_ms=0.9,0.8,1.0,0.8,0.8,0.7 replies_k=250,250,249,249,250,250
pause-two-drives 250000 249951 485 791 1687 5494 963 955 66 93 1.44 1 -6 0.06 ratio=0.99 memory_growth_mb=21 events=pauses@0.9 p99_ms=0.8,0.8,0.8,0.8,0.8,1.0,0.7 replies_k=249,250,250,251,250,250,250
store-pause-60s 20000 19978 355 511 655 9406 787 567 22 985 1.51 1 61 0.03 unflushed_gb=5.2 catch_up_s=3.7 controller_growth_mb=-301 drive_growth_mb=40 events=paused@3.0,resumed@63.0,caught-up@66.7
# Machine B, fde89e9
controller-killed 250000 229762 6207 10551295 11403263 11449840 11449840 11403263 9502719 115 1.48 1 -194 0.13 unsent=388429 stall_ms=468 stored_share=0.94 unflushed_gb=8.2 replay_s=6.5 flushed_s=11.9 catch_up_s=- readable_s=0.29 rate_after_3s=214449 p99_after_3s=11449840 events=failed@0.9,resumed@0.9,replayed@7.3,flushed@12.7 p99_ms=868,2408,3228,4162,4642,4981,5833,6619,7537,7668,9044,10158,10551,10813,11450,11141,10665,10093,9372,7995,6980,5964,4981,3965,2966,1974 replies_k=231,225,221,220,232,247,241,223,231,242,225,233,227,223,214,220,248,220,229,234,233,220,234,246,231,224
controller-and-store 250000 219949 5055 7241727 8978431 9018069 8978431 9018069 5767167 112 1.45 1 17 0.12 unsent=278972 stall_ms=366 stored_share=0.94 unflushed_gb=8.2 paused_s=4.7 replay_s=13.1 flushed_s=15.7 catch_up_s=- readable_s=0.35 rate_after_3s=178526 p99_after_3s=8978431 events=failed@0.9,resumed@5.6,replayed@14.0,flushed@16.6 p99_ms=795,1237,1073,659,440,111,4014,7340,8978,8978,8225,7406,5964,4981,3965,2982,2310 replies_k=235,236,255,261,260,250,210,229,234,221,204,179,194,191,204,190,186
controller-and-drives 250000 247311 3551 1744895 1990655 2010235 1990655 1990655 276479 102 1.47 1 -45 0.02 stall_ms=814 stored_share=0.94 unflushed_gb=8.5 replay_s=6.5 flushed_s=10.4 catch_up_s=- readable_s=0.43 rate_after_3s=241634 p99_after_3s=1990655 events=failed@0.9,resumed@0.9,replayed@7.4,flushed@11.2 p99_ms=594,1638,1589,1761,1991,1827,1229,1130,762,1589,1614,1032 replies_k=232,230,245,228,249,257,253,276,266,246,243,242

controller-killed 250000 245294 1487 3719167 3833855 3878555 3866623 3833855 2162687 107 1.49 1 -312 0.0 stall_ms=433 stored_share=0.93 unflushed_gb=8.5 replay_s=6.0 flushed_s=9.8 catch_up_s=- readable_s=0.5 rate_after_3s=219866 p99_after_3s=3866623 events=failed@0.9,resumed@0.9,replayed@6.8,flushed@10.6 p99_ms=647,1335,1417,1442,1294,3654,3736,3719,3555,3572,3031,2245,2195,3146,3746,3670,3637,3752,3867,3801,3703,3539,3326,3391,3113,2572,1933 replies_k=231,239,256,243,246,243,235,236,229,239,251,255,243,296,245,226,226,220,253,256,240,248,247,256,262,255,244
controller-killed 250000 246583 1087 1654783 2097151 2147624 2113535 2146303 161 105 1.46 1 -122 0.0 stall_ms=420 stored_share=0.93 unflushed_gb=8.5 replay_s=6.1 flushed_s=9.5 catch_up_s=- readable_s=0.45 rate_after_3s=227705 p99_after_3s=1884159 events=failed@0.9,resumed@0.9,replayed@7.0,flushed@10.4 p99_ms=428,2114,1950,1868,1614,1237,1106,799,623,352,1884,1294 replies_k=234,243,241,260,253,256,253,252,252,256,233,228

reference 250000 249917 607 10559 120319 177669 108031 153599 187 91 1.17 1 -1 0.01 p99_ms=1.1,1.2,1.1,1.0,1.0,1.1,2.1,108 replies_k=251,251,250,249,249,250,249,249
store-pause-5s 250000 250224 695 335871 1269759 1374733 1343487 1359871 491 97 1.48 1 -7 0.01 unflushed_gb=5.4 catch_up_s=10.2 controller_growth_mb=262 drive_growth_mb=929 events=paused@3.0,resumed@8.0,caught-up@18.2 p99_ms=1.5,1.2,3.9,1.1,0.9,0.9,1.1,0.9,6.0,3.5,2.6,6.3,1343,1098,393,2.0,1.9,2.5,3.0,1.4 replies_k=250,250,251,249,250,251,251,249,250,251,251,249,227,255,270,251,249,250,250,250
store-pause-60s 20000 20008 359 519 619 2715 683 587 27 979 1.49 1 61 0.0 unflushed_gb=5.2 catch_up_s=3.2 controller_growth_mb=-275 drive_growth_mb=53 events=paused@3.0,resumed@63.0,caught-up@66.2

undisturbed 250000 250290 631 1775 3519 6097 2719 3583 299 90 1.17 1 3 0.0 p99_ms=1.8,2.1,2.7,1.4,1.3,1.1,1.5,2.1 replies_k=250,251,250,251,250,250,250,250
disks-slow 250000 249785 643 2159 14591 51749 14271 16639 134 95 1.47 1 -19 0.0 ratio=1.22 memory_growth_mb=156 events=frozen@0.9,unfrozen@9.2 p99_ms=2.5,3.0,1.9,1.7,1.4,1.3,1.3,1.5,1.1,1.5,1.9,1.5,14,2.1,10 replies_k=249,250,249,250,250,249,250,250,249,250,251,250,251,250,250
disks-hung 250000 250094 635 9343 68607 184293 63999 136191 96 96 1.45 1 -43 0.0 ratio=5.26 memory_growth_mb=205 events=frozen@0.9,unfrozen@9.3 p99_ms=64,12,1.5,24,28,1.1,2.3,11,1.3,1.3,1.5,1.5,1.3,1.2,1.1 replies_k=251,250,250,250,251,250,250,251,251,249,249,250,249,250,251

disks-capped 10000 9995 431 4255 65279 79659 62207 78884 30 1739 1.01 1 0 0.0 stall_ms=80 takeover_s=0.1 replay_s=0.4 rate_after_3s=9872 p99_after_3s=3231 events=killed@2.9,replayed@3.3

store-slow 250000 242461 727 5832703 7012351 7096203 7077887 7012351 5046271 101 1.49 1 32 0.0 unsent=111842 peak_unflushed_gb=2.2 peak_disk_share=0.99 p99_ms=963,958,420,1.5,7.0,1.3,1.8,2.2,2.6,1.7,1.8,1.7,2.0,2.4,2.0,2.4,20,13,174,185,40,2376,2933,3260,3506,3981,4178,3981,5341,5898,6423,7078,7012,6783,6160,5571,4882,4129,2949,1950 replies_k=234,244,271,250,250,249,250,250,249,250,250,250,249,251,250,250,249,250,250,247,252,234,236,209,229,249,235,230,260,224,228,267,220,208,224,253,221,228,241,257
```
