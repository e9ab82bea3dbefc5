# After a power cut, the controller that could lead did not

**Found by** the simulator: seeds 902164, 14699 and 63511 of `e7df621`.

**Symptom.** After a power cut, the takeover of the catalog needs all 7 drives of drive group 0. Controller 0 could not
reach one of them, and controller 1 reached all. No volume was served until the partition ended.

**Cause.** A stalled controller yields to a peer that reaches more drives, and the count covered all drive groups. In each
seed the array had been expanded, and controller 1's configuration listed only the first 7 drives. Without the catalog it
knew no others, so it reported 7 drives against controller 0's 10 or 11. Without an expansion, the same happened if
controller 1 lacked as many drives of another drive group.

**Fix.** Each controller also reports its count for the catalog's drive group. While the catalog is stalled, that count
goes first. A controller in standby does not yield on that count to an active peer, whose other shards may need it.

**Cost.** One more integer per heartbeat, in protocol version 5.

**Test.** `ElectionAfterPowerCutTest`, whose four cases fail on `e7df621`.
