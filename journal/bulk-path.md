# The path of a strip's bytes

## Problem

At 250,000 writes/s, 2.2 GB/s of strips pass from the controllers through the drives to their files and the bucket. The
threads that move them took 18 to 23 us of CPU per client write, and 500,000 writes/s leave them about 10.

All figures are from the 32-core test VM. Other tenants change its memory speed by a factor of 2 to 3 within minutes, so
only figures that were taken together are comparable.

## Roofline

One connection moved 1 MiB at a time between working sets larger than the caches. The variants alternated 21 times. Each
cell is thread CPU time in us per MiB: the median, and the third lowest and third highest.

| Sender | CPU | Receiver, after `vmsplice` from the heap | CPU |
|---|---|---|---|
| `send` | 293 (199 to 640) | To the heap, CRC, `pwrite` | 420 (274 to 799) |
| `sendfile` from tmpfs | 211 (160 to 316) | `splice` to the file, no CRC | 334 (242 to 552) |
| `vmsplice` from a tmpfs mapping | 132 (98 to 235) | To a 128 KiB buffer, CRC, non-temporal copy to a mapping | 322 (228 to 521) |
| `vmsplice` from the heap | 108 (89 to 218) | To a mapping, with a CRC after each 128 KiB | 329 (215 to 520) |
| | | To a mapping, then CRC | 271 (177 to 496) |
| | | To a mapping | 233 (148 to 436) |

One pass over cold memory costs about 200 us per MiB, whatever it computes, and TCP costs the sender about 100 more. A
strip needs two sends and two receives, and the drive must check its CRC, because nothing else does before the upload. The
floor is therefore 108 + 271 + 132 + 233 = 744 us per MiB, or 6.1 us per write at 8.6 KB of strips per write. Packing
adds at least one more pass. We had assumed that 10 us was comfortable; on a busy host it is close to the floor.

## What each change gained

Six arrays of an eighth of the reference size ran at the same time, one per build, at 25,000 writes/s each. This is one
run, in us of CPU per MiB of strips. At that rate most of the time goes to threads that wake with cold caches, so the
differences are meaningful and the totals are not. The builds also differ in changes to the store and the controller.

| Build | Controller background | Drives | Stand-in |
|---|---|---|---|
| Before | 1,003 | 1,683 | 619 |
| The controller sends with `vmsplice` | 907 | 1,684 | 653 |
| Drives receive into mapped files, and answer bulk reads with their pages | 923 | 1,441 | 722 |
| Uploads over plain HTTP use `vmsplice`, without libcurl | 923 | 1,160 | 750 |
| Unrelated changes, and the new [bypass rule](slow-drives.md) | 980 | 1,187 | 785 |
| DeleteObjects in place of one DELETE per strip | 989 | 1,123 | 729 |

The stand-in became slower. A likely cause is that it now copies from cold 4 KiB pages, where the sender's copy used to
leave large pages in the cache. Batched deletion also cut requests per GB written from 4,494 to 2,443.

The reference array at 250,000 writes/s, one run each at different times, in us of CPU per write:

| Build | Write amplification | Controller background | Drives | Stand-in | Total |
|---|---|---|---|---|---|
| Before; busy host | 1.47 | 7.7 | 12.1 | 3.7 | 23.5 |
| All changes; busy host | 1.44 | 7.0 | 7.4 | 3.5 | 17.9 |
| Without batched deletion; quiet host | 1.36 | 5.1 | 4.9 | 2.5 | 12.5 |
| The same, 8 minutes later | 1.36 | 6.1 | 6.6 | 3.6 | 16.4 |

So the gain is about a quarter, and **the target of 10 us was missed**. The first row includes 2,074 needless direct uploads
in 10 s and their downloads. Of the 12.5 us, about 3.5 are the store's packing, parity and map work, 2.3 are page sends
with the receiver's TCP input, 1.3 the receive copies, and 1.0 renaming and resizing files. The rest is flat.

## Pages that the kernel still reads

`MSG_ZEROCOPY` reports when its pages are free, but copies on loopback. `vmsplice` never copies and reports nothing. If a
PUT timed out and its memory were reused, a paused server could later store other bytes under the key, over the good copy
of the retry. So `SentPages` holds a buffer until the peer answers. Without an answer the pages are replaced: heap memory
by `MADV_DONTNEED`, and a file by deleting it in place of reuse. Replies to bulk reads have no such hold. Their file is
reused only after its segment is deleted, and the reader verifies every block.

Reads of a mapped file call `stat` first. Without it a wiped directory would go unnoticed, and a truncated file would raise
SIGBUS. Files on a real disk are not mapped, because a page fault would block the thread.

## What failed or was not built

| Idea | Outcome |
|---|---|
| Prefetching, non-temporal stores or chunks of 512 B to 32 KiB in the parity loop | 182 to 220 us per MiB in all 16 variants, within the noise. The loop waits for memory, so plain XOR was not tried. |
| Receiving and checksumming in cache-sized chunks | Slower; see the roofline. |
| `sendfile` for uploads, `splice` into the file | Slower than a mapping; see the roofline. |
| Padding strips to a few sizes, so that a reused file needs no resize | Not built: at most 0.5 us per write, for 1% more bytes. |
| Huge pages for strip files | Not built: files of 1 MiB are too small. It would need several strips per file. |

HTTPS still uses libcurl and copies as before, and a real disk still costs the drive one more copy. Neither was measured.

The [slot file](slot-file.md) has since replaced the drives' mapped files, and [one HTTP client](tls.md) has replaced libcurl.
