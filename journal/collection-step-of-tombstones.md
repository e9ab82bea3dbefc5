# A collection step of only tombstones dropped its shard

Found by two independent model testers, of the storage engine and of stress.

**Symptom.** With a lowered `store.collection_step_size` and many separate discards at a shard's lowest keys, all its flushed data
read as zeros and its objects were deleted.

**Cause.** Tombstones count toward a step's limit, but the base run omits them. The step ended with no run, and the manifest took
that null for the empty result of a complete pass.

**Fix.** A step continues until its base run has an entry. A merge now states whether it is partial, and the manifest refuses an
output that disagrees, that neither holds nor releases the bytes of its inputs, or that has fewer blocks of a volume than the
inputs' footers prove.

**Cost.** A step over leading tombstones has no length limit. It needs no memory for them. Time was not measured.

**Tests.** `SteppedCollection.KeepsTheBlocksAfterAStepOfOnlyTombstones`, `MergeValidation.*`, and the store's property test and the
simulator at both limits of each `store` setting.
