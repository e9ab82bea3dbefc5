# An object store with a long tail

## Problem

The target is a p99 under 2 ms while requests take 200 ms and 1% of them 3 s. `a5c42ec` was not measured there. Everything below is computed
from the code, and checked only by unit tests: `benchmarks/run.py store-slow` has not been run on it. [Later runs](replay-priority.md#runs) measure it.

- A segment needs 7 uploads, so 7% of segments are slow. The busiest shard writes 20 a second and commits them in order, with 20 in
  flight. It would flush about a third of its input.
- A deletion batch has up to 224 requests, so nine in ten would be slow.
- The controller's own hedge treats the drive as slow. Its deadline follows recent peaks and would rise to 2.1 s, and each stall would make
  later strips bypass that drive, which then has to download them.

## Options

| Option | Decision |
|---|---|
| A deeper pipeline alone | It needs 3 s of writes in memory and in the pool, and does not help collection. Finished flushes now wait outside the pipeline, up to three times its depth. |
| A shorter deadline on the controller | Rejected. The peaks keep a shortage of CPU from looking like a [slow drive](slow-drives.md). |
| The drive repeats a slow request | Kept. A slow request then takes about 0.5 s. |

Repeats are limited to 3% of successful requests, in bursts of 8, so an outage or an overload gains little traffic. A deletion waits for every
upload of its key, because the slower one would otherwise create the object again.

Space is held for about five requests in series: a flush's upload, a relocation's upload, the map's upload, the root's copy and the deletion.
