# A hold no longer downloads its objects

[To detect wrong bytes](hold-with-damaged-objects.md), a hold read the whole array from the bucket: hours at 120 TB. That protected only the instant of the read,
and scrub and `array verify` do the same work.

| Change | Gain at 950,000 strips on each of 14 drives (computed) |
|---|---|
| No download | 1.4 to 3.9 hours |
| A shard's listing also serves as its audit for 1 ms per segment | Two of three listings, each of 13,300 pages |

With 100 ms per request, on 4 CPUs and 7 drives, a hold took 1.1 to 1.2 s at 5,000 strips per drive. With 93,000 listed objects per drive, most of them
planted, it took 3.8 to 4.3 s for three listings, and about 1.4 us of CPU per key. So one listing of 950,000 strips per drive needs 19 CPU-seconds, on all
background threads, and 30 consecutive pages per prefix: 3 to 10 s (computed). No hold of that size has been run.

**Rejected.** No listing at all, relying on the drives: they find one absent object only within 83 minutes.

**Cost.** A hold can become active with an object that has the right size and wrong bytes.
