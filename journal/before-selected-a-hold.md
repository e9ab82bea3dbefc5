# `--before` selected an old hold

- **Found by** an independent model tester. With an intact first bucket, `--before TIME` gave a hold's data, or a leftover first restore point
  without volumes, with status 0. `array verify --before` without `--bucket-only` ignored the time.
- **Cause.** The replica was searched only if no other bucket had an array, and every earlier manifest counted as history.
- **Fix.** Every bucket is searched. Only a replica's manifests count as earlier restore points, since no other bucket has those in between.
  A corrupt manifest that could be the requested one is reported. `--newest-complete` refuses to fall back to a point that is older than the replica's.
- **Tests.** `BucketSelectionTest.Before*` and `NewestComplete*` compare restore, verification and export.
- **Cost.** One search of the replica for each command, and up to 10 s if it does not answer.
