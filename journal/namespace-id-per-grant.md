# A grant that follows a revocation has a new namespace id

**Found by** independent model testers, as three bugs with one cause: the namespace id depended only on the volume.

- With one controller down, the reconnecting path kept a revoked Linux host's device and queued its writes. The next grant applied them over another host's data.
- CSI staged the previous attachment's device, which a slow scan then removed.
- A write that the network delayed across a revocation and a grant was applied, and a new one could fail on a follower that had missed both.

**Fix.** Once a volume has lost a grant, each grant takes a new id from the counter of volume ids. An earlier command then names an id that no longer exists, and
a controller that lacks the new id confirms its catalog. It needs feature version 2.

| Option | Why not (by argument) |
|---|---|
| Change the NGUID too | The new device would appear at once, but the WWID is in `fstab`, in cluster managers and in CSI volume ids. |
| Keep the id, and change another identifier | A path that reconnects sends its queued I/O before it scans. |
| A new id only for a host that had the volume | The catalog would have to remember every former grant, also of removed hosts. |
| Refuse the grant while the host lacks a path | The array cannot tell a partitioned host from one that has rebooted. |

**The same NGUID has a price.** Linux rejects the new namespace while any path has the old one, and scans the higher id before it removes the lower. It does not
retry. So the admin queue repeats its notice, after 0.5 to 8 s, while the host has identified the namespace only once per scan; Linux does so twice when it accepts it.

**Cost.** While a path is down, a volume returns to a Linux host that had it only once that path is disconnected, which the CSI plugin does itself. Such a grant takes 8
bytes of the catalog and one of the 33 million volume ids.

**Tests.** `NvmeAccessTest`, `test_a_write_that_the_network_delays_past_a_revocation_and_the_next_grant_is_refused` and
`tests/reproductions/clients/write_after_new_grant_is_refused.py`, both of which were expected failures.

**By hand, on Linux 6.1 and 6.12** with one controller killed: the queued write failed and the other host's data stayed. The new device had both paths 3.2 and 3.4 s after
the controller's return. With the controller still down, the plugin staged it in 0.9 and 0.7 s. `test_csi_paths.py` checks which path the plugin deletes.
