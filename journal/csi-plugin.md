# The design of the CSI plugin

Orchestrators could not provision or attach volumes. The plugin is a Python client of the REST API, because no I/O passes through it.

| Question | Options | Choice |
|---|---|---|
| Volume id | The name needs one request, but after a rename a detachment would find nothing and succeed without fencing. The WWID needs the list of volumes. | The WWID |
| May a volume be formatted? | `blkid` finds nothing after an I/O error too. A flag in the publish context is reused at each staging, long after it was true. | The node asks the array, with a read-only token. With that check disabled, `test_csi_node.py` fails. |
| Deleting a volume that has snapshots | A hidden volume would keep using its name and quota, and need a collector. | Refuse it, which CSI permits. |
| Connecting | `nvme connect` shows secrets in the process list. | One write to `/dev/nvme-fabrics` |
| Messages | Debian has no `csi.proto`. | A subset of our own. All its fields, enum values and methods were compared once with the descriptors of the specification. |

## What failed

- **Two plugin processes both attached a single-node volume.** The first version relied on `Base-Catalog-Version`, but grants to
  different hosts do not conflict. A change of the volume's labels conflicts with each, so an attachment now sets `csi/last-host` first.
- **Staging formatted another volume.** If the volume was detached while the node waited for the array's answer, Linux gave its device name to
  the next volume, and `mkfs` ran on that. Staging now keeps the device open, which reserves the name, and checks the WWID again.
- **A snapshot and the deletion of its volume both succeeded**, in 6 of 60 races, because they do not conflict on the array. A creation now sets the
  volume's label `csi/last-snapshot` before it replies. A lock in the plugin would not cover two processes.
- A multi-node attachment joined a single-node one, because only the latter looked at other grants.
- Cloning a volume never finished: its own temporary snapshot made the clone request outdated, in every attempt.
- With 8,000 volumes, an attachment timed out after 25 s. The guess was the size of the list, and the plan a cache of names. The cause was
  Brotli, which `requests` offers and the admin port accepts: 17.5 s for the list, against 0.11 s uncompressed.
- Nomad's default state directory under a test's directory made the socket's path longer than 107 bytes.

## Duration of the calls

Milliseconds, as the median of 3, on a `dev` array on 4 CPUs of a VM with a load average above 50.

| Other volumes | Create | Attach | Snapshot | Clone a volume | Detach | Delete |
|---|---|---|---|---|---|---|
| 0 | 19 | 54 | 17 | 49 | 23 | 21 |
| 8,000 | 355 | 626 | 384 | 1,060 | 350 | 307 |

The difference is the list of volumes. A lookup by WWID in the API would remove it.
