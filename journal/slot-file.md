# One slot file per local disk

## Problem

A file per strip was fast only on tmpfs, through mappings, spare files and renames ([bulk path](bulk-path.md)). On a real
disk nearly every read opened a file, strips went through the page cache, and `open`, `rename` and `unlink` blocked the strip
thread. So the benchmark measured code that production did not run.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Slot size | Any number of 4 KiB blocks, by best fit. A strip is split into up to 8 slots before the file grows, and into more only if it cannot grow. | Slots of `store.strip_size`: controllers count capacity in bytes, so small strips would fill the disk early. Size classes strand space when the mix changes. |
| Metadata | 64-byte entries with their own checksums, 256 KiB at the start of each 4 GiB | A header before each strip: a million random reads at start-up. One table at the front: it would fix the capacity. A superblock: its loss would lose the disk. |
| Another array's data | The file name holds the array and the drive | An owner in a header: a drive would have to stop, or overwrite it. |
| tmpfs | The same reads and writes, as plain system calls | Receiving into a mapping and sending its pages: it saves a copy, but a reused slot can then corrupt an upload or a reply. |
| A read during reuse | It looks its strip up again when it completes | Reference counts, which let a hung reader hold space. |
| Old strip files | Moved in the background, and read in place until then | A move at start-up: 2 hours without service for 7 TB at 1 GB/s. A refill: they can be the last copies. |
| A block device | Not built | The layout allows it, but the owner would need a place other than the name. |

## Roofline

A strip is sent and received twice, checksummed once, and stored once. By the figures of [bulk path](bulk-path.md), with
heap buffers that is 108 (controller) + 271 (drive: receive and CRC) + 108 (upload) + 233 (stand-in) = 720 us of CPU per MiB,
plus the store. On a disk that is DMA, and three writes per strip: the whole blocks, the last partial one, and a table block that concurrent
changes share. On tmpfs it is a copy. Thread CPU in us per MiB, between a cached buffer and a 256 MiB file, 3 rounds on a busy machine:

| Pages of the file | `pwrite` | `pread` |
|---|---|---|
| 4 KiB | 207 to 226 | 273 to 294 |
| 2 MiB, by `MADV_COLLAPSE` | 34 to 46 | 45 to 49 |

We had taken 200 us per MiB for the price of any pass over cold memory. Most of it is the price of small pages. A preallocated
slot file on tmpfs therefore gets huge pages, which files of 1 MiB could not have. The drive's floor is then about 420 us per MiB.

## Results

The reference array at 250,000 writes/s and a write amplification of 1.15, which is 1,570 MiB/s of strips. One run of 8 s each,
under `perf`. The builds also differ in other changes, and the last ran 35 minutes after the others.

| Build | CPUs of the drives' strip threads | us per MiB | CPUs of the stand-in | CPUs stolen |
|---|---|---|---|---|
| a5c42ec: mapped files | 1.25 | 795 | 0.86 | 0.2 |
| Slot file, 4 KiB pages | 1.65 | 1,050 | 1.03 | 0.86 |
| Slot file, huge pages | 1.19 | 755 | 0.87 | 0.1 |

So one path costs no more than the special one did, and a gain is not shown. The copies and the CRC are a quarter of the
thread's samples; the rest is a flat profile of TCP, wake-ups and HTTP. Latency cannot be compared: p99 was 0.99, 4.1 and
1.9 ms, and in the last run a thread of the load generator lost its CPU for 30 to 50 ms in every second.

With the ext4 file systems of three drives frozen for 5 s, the array kept 250,000 writes/s, p50 went from 493 to 491 us, and
unflushed data from 145 to at most 571 MiB. p99 was 5.6 ms before and 5.3 ms with the fault, in one run with similar stalls.

One drive with its log and local disk on the VM's ext4 disk, under 250,000 writes/s and 75,000 reads/s, kept up: nothing was refilled.
Its append p99 was 1,203 us, and fio's 1,139 us for the same I/O. That is one run of 10 s, without `perf` and without those stalls.
Reads had a p50 of 531 us and a p99 of 1,063 us, which were not compared with a5c42ec's.

Recovering the table of a million strips takes 1.4 s of CPU on the strip thread (one run), after reading 0.5 GB of table (computed).

## What failed

The first version preallocated when the drive learned its array id, which names the file. 14 drives then populated 21 GiB during
`array create`, missed their heartbeats, and the reference array did not start. Small arrays preallocate nothing, so every test passed.
The drive now preallocates under a neutral name before it listens.
