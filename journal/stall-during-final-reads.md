# A stall during the final reads of the promise check

**Found by** `tests/promises` on 18 VMs: without a fault, one volume acknowledged no write for 7.7 s after the load had ended.

**Cause.** The harness. An NVMe/TCP client changed paths with writes pending, just as the other volumes began their final
reads, which saturated the client's link. Its handshake takes about 30 round trips, and it starts again after 2 s.

The same load was run on one machine, with 16 volumes, and the controllers' client ports limited by `tc tbf`. A separate
process timed a TCP connect, which only the kernel answers, and a handshake. These are the maxima during the final reads:

| Client link | TCP connect | Handshake |
|---|---|---|
| Unlimited | 0.001 s | 0.56 s |
| 600 Mbit/s | 0.11 s | 3.3 s |

So the link's queue explains the handshake's time. The run on 18 VMs was not repeated.

**Fix.** The final reads start once the pending requests of all volumes are answered. The check's limits are unchanged.
With a path change every 0.5 s on the limited link, the longest stall was 26.9 s before, and 0.46 s after, in one run each.

**Cost.** None to the product.

**Test.** `tests/promises/test_workload.py`.
