# Compression before the log

## Problem

On data that compresses 2:1, a controller sent 13,808 bytes per 4 KiB write, of which 10,600 were uncompressed log fragments.
On cloud VMs, bandwidth runs out before CPU does.

## Format

| Option | Verdict |
|---|---|
| One LZ4 block per record | Flush would decompress and compress again, and a read of one block would decompress 64 KiB. |
| **One LZ4 block per 4 KiB block, behind a table of offsets** | Chosen. Segments take the parts unchanged. |
| A longer record header | Drives index the header and send it as it is, so version 1 would need a second layout. |
| **The size in the 12 high bits of `length`** | Chosen. No length exceeds 2^50, so a version 1 header is a valid version 2 header. |

## Gain and cost

`traffic-compressible:12` at 250,000 writes/s, one run each, without steal:

| | Controller sends, bytes per write | Log bytes | p50, us | p99, us |
|---|---|---|---|---|
| a5c42ec | 13,808 | 12,013 | 539 | 847 |
| Every write compressed by its worker | 8,821 (36% fewer) | 6,789 | 519 | 1,327 |

Half is out of reach with this log: 5 fragments of a compressed block and its strips are 8,500 bytes.

We had expected the workers' idle time to absorb LZ4. It takes 4.1 to 4.3 us per block (`packing_benchmark`), a quarter of a worker,
and the busiest worker set the tail. The sample that detects incompressible data takes 0.1 us.

A worker now logs its writes uncompressed while its batches are late, and flush compresses them. One array alternated between
limits in phases of 2 s, on a slow host with 0.2 to 1.1 CPUs stolen, so the tails are only indications.

| Permitted lateness | Log bytes per write | p50, us | p99, us | Closed loop, writes/s |
|---|---|---|---|---|
| Never compress | 11,861 | 663 | 1,687 | |
| 12 us | 9,438 | 671 | 2,959 | |
| 25 us | 8,945 | 687 | 2,975 | 380,000 |
| 50 us | 8,227; 7,720 | 683; 603 | 2,783; 1,135 | |
| Always compress | 6,502; 6,689 | 723; 595 | 29,951; 2,047 | 292,000 |

We chose 70 us, to keep more of the saving than at 50. With it, one run sent 9,451 bytes per write (31% fewer), at a p50 of 607 us,
a p99 of 1,095 and a p99.9 of 3,775. Three runs of a5c42ec on that host had 13,674 to 13,685 bytes, 635 to 655, 999 to 1,055 and 1,311 to
2,127.

Not built: LZ4's acceleration, which costs capacity for as long as the block
lives, and compression on other threads, which needs either a wake-up or more polling CPUs.
