# The bucket commands looked for a source's strips in the wrong buckets

- **Found by** an independent model tester. During a refill from the replica, verify, export and restore reported all data as missing. And the
  replica of a once restored array could not be exported while the first bucket was down.
- **Cause.** They always listed every ancestor in `[object_store]` and `[restore_source]`, and never in `[replica]`.
- **Fix.** A shard's inspection starts with the selected bucket. It lists the others, the replica last, only while strips are missing, and an
  unreachable one is an error only if data is missing. The export reads the locations that the inspection listed.
- **Tests.** `BucketSelectionTest.StripsOfASource*` and `ReplicaOfARestoredArray*`.
- **Cost.** An array that needs its source is checked up to three times per shard. No verified strip of a whole segment is read again.
