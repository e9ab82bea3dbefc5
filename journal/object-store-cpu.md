# CPU per uploaded byte

At 500,000 writes/s the drives upload about 3 GB/s, to a stand-in that shares the machine with the array.

The benchmark: 14 client threads send 4,000 PUT/s of 1 MiB and as many DELETEs to a stand-in with 4 threads, on tmpfs,
with the reference latency model. CPU time is per PUT and DELETE, over 4 s after 8 s of warm-up, on the 32-core test VM
while compilers ran on other cores.

| libcurl upload buffer | Client, us | Stand-in, us |
|---|---|---|
| 64 KiB (default) | 667, 700 | 434, 445 |
| 128 KiB | 592, 612 | 384, 401 |
| 256 KiB (chosen) | 555, 555 | 393, 377 |
| 1 MiB | 580; one run collapsed, see below | 374 |

libcurl's sockets are driven by the reactor of the thread that owns the strip, so there is no hand-off. The client
sleeps 2.4 times per PUT and DELETE. Its largest costs are libcurl's copy into the upload buffer, the kernel's copy
into the socket, and allocating the socket's pages.

The stand-in receives each body directly into a mapping of the object's file. Deleted files keep their pages and their
mapping, and are renamed for the next upload. A PUT then costs one copy and no page fault.

## The first result was 509 PUT/s

The stand-in used 4.4 ms of CPU per PUT, nearly all in the kernel's page allocator. The bucket was still growing, and on
this VM the first touch of free memory costs 3.5 s per GB ([buffer allocation](buffer-allocation.md)). Four threads
therefore absorb only 0.5 to 1 GB/s of growth, against 4 GB/s once deletions supply the files. The collapsed run above
(763 PUT/s) showed the same cost per PUT. A benchmark must let the bucket reach its steady size before it measures.

Pages that are returned to the kernel become expensive again in the same way, and collection deletes in bursts. The
limits on reusable files were therefore raised from 256 MiB to 1 GiB per drive and from 2 to 16 GiB in the stand-in. The
gain of that change was not measured.

## Remaining headroom

`sendfile` from the drive's local copy would remove both of the client's copies and its page allocations. It needs an
HTTP client of our own and does not apply to HTTPS, which a deployed array uses, so it was not built at first. The
[bulk path](bulk-path.md) describes the client that was built later.

## Signing

The first client used libcurl's `CURLOPT_AWS_SIGV4`. A test that records the request showed two defects in 7.88. It
signs the `Expect` header that is suppressed to save a round trip, and it sorts
`x-amz-server-side-encryption-aws-kms-key-id` before `x-amz-server-side-encryption`. Either makes the signature differ
from the canonical one, so the client signs requests itself, in 40 lines on OpenSSL.

## One file for all objects

At 75% fill the stand-in used 24% of the background CPUs, and over half of that went to files: resizing and populating a reused
file for an object of another size, new pages for small objects, unmapping, renames, and waits for the locks around them. We had measured
only objects of one size.

A preallocated bucket on tmpfs is now one mapped file on huge pages, with a header before each object. A connection is served by the
thread on its client's CPU. The latency, bandwidth and error model is the same, and every byte is still stored.

| 75% fill, 250,000 writes/s offered, under `perf`, one run each | Samples per million stored blocks | CPUs |
|---|---|---|
| A mapped file per object, with reuse (e7df621) | About 1,640 | 1.56 |
| **One file, and the client's CPU** | About 810 | 1.20, for half as many blocks again |

The two changes were not measured apart. The receive copy fell only from 133 to 116 us per MiB, so nearly all of the gain is the files.
A real array does not run the stand-in, and gains nothing from this. The reuse of files was removed: without preallocation, an object is
written to a new file.
