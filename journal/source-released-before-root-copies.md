# The source was released before the root copies were current

**Found by** an independent model tester of the operator's tools, by reading the code. The bucket's restore point could
still need strips that were collected before any drive copied them.

**Cause.** The leader looked only at the drives' live strips.

**Fix.** It then also waits until each shard's current root is in the bucket.

**Cost.** Up to 2 s, computed from the delay of root copies.

**Test.** `test_the_source_is_needed_while_a_root_copy_refers_to_it`.
