# Host secrets are generated, and derived from a data key

**Problem.** Any machine could state a host's NQN, and NBD had no TLS. DH-HMAC-CHAP and TLS-PSK both need the key itself, so a digest, as for
tokens, does not do. The catalog is in plaintext on the drives and in the bucket.

| Option | Decision (by argument) |
|---|---|
| Seal the keys with the array secret | No. Drives know it, and `array rotate-secret` would lock out every host. |
| Store a seed, and derive three keys with a data key | Yes. Data keys survive key rotation and restore. It rules out keys that the operator brings, and also weak ones. |
| One secret per host | No. Linux deletes a path whose reconnection fails to authenticate, so a rotation needs two. |
| Authenticate inside the admin and I/O queues | No. An unauthenticated queue could take a queue id, or end the association by closing. The handshake does it, and a queue joins afterwards. |
| Always a DH exchange | No. It protects weak secrets from a dictionary search, and these have 256 bits. It runs on a worker that serves I/O, once per queue, and all hosts reconnect after a failover. |
| The key's user name selects the NBD host | No. Sessions, fencing and the owner's check use the address. The key is checked in addition. |
| Always accept NBD_OPT_STARTTLS | No. A client that only prefers TLS would fail its handshake on an array without a certificate. |

**TLS on a client port.** The existing TLS connection delivers records during a pause and cannot change threads. `TlsServerConnection` decrypts all that one
receive brought and delivers it in one call, so a pause holds only ciphertext, in the transport. When the client closes during a pause, that ciphertext is
decrypted ahead, to look for NBD_CMD_DISC. Output is encrypted 256 KiB ahead of the socket, so a revocation can still truncate the plaintext behind it.

**Cost of TLS.** Medians of libnbd at queue depth 1, in three alternating runs of a `dev` array on 4 CPUs of a machine with a load of 70. The client shares those CPUs.

| Request | Plaintext (ms) | TLS (ms) |
|---|---|---|
| Write of 4 KiB | 0.177, 0.142, 0.142 | 0.157, 0.153, 0.183 |
| Read of 4 KiB | 0.129, 0.125, 0.127 | 0.132, 0.133, 0.154 |
| Read of 32 MiB | 85, 77, 72 | 109, 105, 95 |

**Linux and DH.** Linux always offers the NULL group, so the tests reach the other groups only from their own client. One run of `test_linux_authentication.py` against a
build that skipped NULL passed with ffdhe2048.
