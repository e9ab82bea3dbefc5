# `volume export` and reused names

- **Found by** an independent model tester. For 4.5 s after a snapshot's name was reused, the export gave the previous snapshot. And a deleted
  volume could not be exported once another had its name.
- **Cause.** The name was resolved only in the newest restore point, and only by name.
- **Fix.** If the newest catalog in the bucket resolves the name differently, the export waits for the next restore point, and otherwise refuses.
  `--id` selects a deleted volume, and several deleted ones without it are an error.
- **The copy of the catalog is asynchronous,** so that alone left a window of one upload. A snapshot whose name the leader has seen before
  therefore waits for that copy.
- **Cost.** One upload and up to 20 ms of polling for such a snapshot. In an outage the first one waits 2 s, and the others do not.
- **Limit.** If that upload takes over 2 s, an export can still get the previous snapshot, with its time.
- **Rejected.** Letting `snapshot create` wait for a restore point would flush every shard for each snapshot.
- **Tests.** `ExportNameTest`.
