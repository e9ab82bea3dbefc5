# One HTTP client, and the cost of TLS

## Problem

Plain HTTP used a built-in client that sends without copies, and HTTPS, which production uses, went through libcurl on the
drive's one strip thread. At 250,000 writes/s about 2 GB/s are encrypted, and on one machine decrypted too.

## The cipher

AES-128-GCM in records of 16 KiB from uncached memory, in us of thread CPU per MiB, 3 rounds on the busy test VM (AMD EPYC with VAES):

| Library of Debian 12 | us per MiB |
|---|---|
| OpenSSL 3.0.19, which has no vector AES code | 449 to 455 |
| libgcrypt 1.10 | 327 to 338 |
| Intel's IPsec library 1.3 (chosen) | 127 to 131 |

At 2 GB/s and both ends, the difference is 1.2 CPUs (computed).

| Way to use it | Verdict |
|---|---|
| An OpenSSL provider (chosen) | OpenSSL keeps the handshake and the record layer. The tests run each suite against OpenSSL's own cipher. Delete it once the system's OpenSSL is as fast. |
| A record layer of our own | It would save two copies at each end, but add key updates, alerts and TLS 1.2 to the code that must be secure. |
| Kernel TLS | The test VM's kernel lacks it, so it could not be measured. |

## The client

libcurl as the only client would give up the sends without a copy ([bulk path](bulk-path.md)), and copies each uploaded byte once
more before OpenSSL does. The built-in client therefore got TLS, proxies, and the fallback to a host's other addresses. It
encrypts 256 KiB per step, so that the kernel copies the ciphertext from the cache. SOCKS 4 and TLS session resumption were dropped. The two clients were not
compared in alternating runs.

A drive's steady 150 MB/s need a fifth of a CPU, and a hand-off to another thread costs two wake-ups. So only transfers beyond 24 MiB in flight
go to other threads.

## Result

The reference array over NVMe/TCP and HTTPS at 250,000 writes/s and a write amplification of 1.45 (1,980 MiB/s of strips), one run of 10 s under `perf`:

| | CPUs | us per MiB | Over plain HTTP |
|---|---|---|---|
| Drives | 2.60 | 1,310 | 755 |
| Stand-in | 1.64 | 830 | 555 |

The plain run had less garbage collection, whose reads count for the drives too. p50 was 501 us and p99 1.49 ms, so **the target of
1 ms was missed**. The first two seconds, which drained a backlog of 1.2 GiB from the warm-up, had a p99 of 19 ms.
Six of the other eight had 0.84 to 0.90 ms, and two had 1.07 and 1.16 ms.

The cipher is now 7% of the strip threads' samples and 12% of the stand-in's. Copies in user space are 7% and 20%: the stand-in copies into 4 KiB pages.

A refill of 3.1 GB over HTTPS onto the VM's ext4 disk ran at 1,184 MB/s, where fio wrote 1,809 MB/s (one run). The gain of the
additional threads was not measured by itself.
