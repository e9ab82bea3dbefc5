# Encryption of volume data

## Problem

`grep` found written card numbers on log devices, on local disks and in the bucket. Encryption may cost 5% of the peak. The busiest
worker sets that peak, so that is about 0.4 us per write.

## The cipher

Thread CPU time per cached 4 KiB block, 3 rounds on the busy test VM (AMD EPYC with VAES):

| AES-256 | ns | Verdict |
|---|---|---|
| OpenSSL 3.0, XTS | 810 to 903 | With the block's address as the tweak it needs no extra bytes, but shows which 16 bytes of a rewritten block changed, and the log and the bucket keep many versions. |
| OpenSSL 3.0, CTR | 760 to 833 | A flipped bit of an amount goes unnoticed, as a CRC can be adjusted. |
| OpenSSL 3.0, GCM | 1,703 to 2,103 | Used on CPUs without VAES. |
| Intel's IPsec library, CTR | 218 to 219 | As malleable, and needs another provider. |
| **Intel's IPsec library, GCM** | 420 to 426 | Chosen. It is called through OpenSSL, by the provider that [TLS](tls.md) already has. A test decrypts every length with OpenSSL's own code. |

OpenSSL's calls add about 0.1 us. Replacing the provider's `OSSL_PARAM_locate` calls, and summing the compression sample in bytes, together took
the encoding of a block from 558 to 500 ns (the best of 40 rounds).

## Where, and with which nonce

| Option | Verdict |
|---|---|
| Encrypt each record, and each strip | Three passes per write, and two more for each relocation. |
| A nonce from the epoch and the sequence | A block would have to store it too. A clone of the VMs has the same key and sequences, and only 32 random bits in its epochs. |
| A random 96-bit nonce per block | Limits a key to 2^32 blocks, which is 5 hours. |
| **Each block once, under a key per thread that is derived from an 80-bit salt, with a counter** | Chosen. Flush and collection copy the block and reuse the record's CRC. No stored state decides uniqueness. With 2^16 salts per data key, about 30 years at 250,000 writes/s, two collide with a probability of 2^-49. |

A copy of a controller's memory repeats the counter. Only a synthetic nonce, which takes a second pass, would prevent that, and such an
image holds the key anyway.

A late worker does not compress. It samples the block and marks it, so flush decrypts only blocks that probably compress.
The router's CRC of the plaintext is now computed only for forwarded writes, and is never stored.

## Cost

Runs on separate arrays differ by more than 5%, so one `saltmarsh` array alternated by a temporary switch, in closed-loop phases of 1 s
at depth 2,048. Flush catches up between such phases, so they show the limit of the workers, and not a sustained rate.

We expected 6% from the cipher's time. The first run had 357,000 writes/s against 443,000, or 19% less (25 phases each, at most 0.09 CPUs stolen).
We then blamed the partial cache line at the end of the write buffer's streaming copy; padding it changed nothing in a microbenchmark.
The cause was cache misses. A backlog's plaintext has left the cache, the cipher overlaps fewer misses than a CRC does, and each write in
flight had a second buffer, of 8 KiB.

| Design, in random order, 12 or 13 phases each, at most 0.41 CPUs stolen | Writes/s | Standard error |
|---|---|---|
| No encryption | 461,000 | 13,000 |
| Into a new buffer, which is copied into a slab at commit | 400,000 | 8,000 |
| The same, prefetching source and destination | 406,000 | 8,000 |
| Straight into the slab, prefetching source and destination | 422,000 | 9,000 |
| **Straight into the slab, prefetching the source and the next write's destination** | 452,000 | 10,000 |

A longer run of the chosen design had 408,000 writes/s against 438,000 (34 phases each, at most 0.29 CPUs stolen). The two runs put the cost at
2% and 7%, each with a standard error of 3 to 3.5 points, so **it is about 5 to 6%, and the limit is not shown to be met.** No sustained peak of 40 s was compared.

The same array at 250,000 writes/s, in 4 alternating phases of 3 s each, with 0.06 to 0.15 CPUs stolen:

| Encryption | p50, us | p99, us | CPU per write, us |
|---|---|---|---|
| Off | 497, 493, 481, 485 | 947, 987, 787, 799 | 95 to 97 |
| On | 505, 505, 509, 493 | 1,735, 903, 1,119, 883 | 95 to 97 |

Not built: CTR, which would save 0.2 us and lose authentication, and calls that bypass OpenSSL, which would save 0.1 us.

## Keys

| Question | Decision |
|---|---|
| One key per file, or several | Several. With one, a crash between replacing the file and committing the catalog leaves neither controller able to start. |
| Send the new key in the request | No. The admin port can be plain HTTP, and a controller cannot write `/etc`. |
| Only wrap the data key again | No. Old catalogs stay in holds and bucket copies, so a leaked key would open all future data. Each rotation adds a data key. |
| Use a new data key at once | No. A shard's root copy can reach the bucket before the catalog's, and a restore then lacks the key. The mutation test `CopyDataKeyBeforeUse` has that schedule. |
| Refuse a rotation while a controller is down | Yes, unless forced. Without `--force`, a lost key and one stopped controller would leave the data keys only in the other's memory. |
| Check the key after acquiring the catalog | Also before, with a query that changes nothing. systemd restarts a controller every 2 s, and each fence would disturb its peer. |

## Existing arrays

A flag per segment counts plaintext, garbage included, without reading anything. Collection takes such segments as victims, a sixteenth
of a shard per pass. Trimmed log space and freed slots kept the old bytes, so drives erase them afterwards. Zeroing the free part of the ring directly
would race with appends. Empty writes at the head, for one lap, need no new rule. The conversion passed 200 seeds of random faults. Its effect
on latency at the reference load was not measured.

## The array secret

Reconnecting with a new secret would end the controllers' session, which resets clients. Keeping connections unchecked would keep
whoever stole the old secret. So nodes prove their secrets again on the open channels. Nodes do not watch the file: a tool that replaces it on one
VM after another would split the array for that time. An independent check found that `array expand` still used the secret of the controller's start.
