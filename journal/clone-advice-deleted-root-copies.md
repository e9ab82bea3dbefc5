# `status` advised deleting every root copy for a clone that never served

- **Found by** the project's own list of known issues.
- **Symptom.** A clone that lacked a drive wrote only bucket tokens. `status` said that a restore could return its data, and advised deleting
  `ARRAY/roots/`. Those were the array's own copies, and a shard without an owner does not upload its copy again.
- **Cause.** One flag stood for both foreign tokens and foreign root copies.
- **Fix.** For tokens alone, the advice is only to stop the clone. Otherwise it names the prefixes of the shards whose owner has listed a
  foreign copy.
- **Cost.** Owners list their copies every 30 s, so the advice can name further prefixes later.
- **Tests.** In `CloneTokenTest`, `StatusAdvisesNoDeletionForACloneThatNeverServed` and `DeletionOfTheAdvisedPrefixesRemovesTheRootCopiesOfAClone`.
