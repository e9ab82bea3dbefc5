# A key rotation on a replacement locked the holds of its source

- **Found by** an independent model tester.
- **Symptom.** After `restore --replace-source`, `rotate-key` and the advised removal of the old key, the source's holds and replica points gave "wrong key".
- **Cause.** Only the source's own later catalogs were tried, although the replacement's has the same data keys.
- **Fix.** If no catalog at hand opens, the buckets are searched for replacements. A replacement can have another data key under the same number, after `--accept-retired-key` or a fork. Its keys therefore count only if they decrypt a block that needs the highest data key, or every block. Keys are only appended, so one equal key proves all earlier ones.
- **Rejected.** Trusting the lineage would report a complete restore whose blocks fail authentication. A digest of the keys in the catalog is simpler, but arrays of 0.6 lack it.
- **Remaining.** The search reads at most 8,192 blocks of each shard. If a large array wrote nothing between its last rotation and the restore point, the earlier key is still needed.
- **Tests.** `RestoredCredentialsTest.CurrentKeyOfAReplacementOpensAHoldOfItsSource` and `ReplacementWithAnotherDataKeyOfTheSameNumberDoesNotOpenItsSource`.
- **Cost.** A wrong key is reported only after a search of the buckets.
