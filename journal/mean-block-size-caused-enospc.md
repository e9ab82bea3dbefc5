# Writes got ENOSPC at 78% live data

- **Found by** an independent model tester of clients.
- **Symptom.** A busy volume of mostly compressible data overwrote its incompressible blocks with compressible ones. Another volume then
  grew to a total of 78%, and 3 to 5 of its writes failed, in 4 of 4 runs.
- **Cause.** Commit a479bdd, [the second fix here](overwrites-with-zeros-stayed-live.md), assumed that overwritten blocks have the shard's mean size.
  It used the bound of 4 KiB only in a full pool, which already refuses writes.
- **Fix.** The bound applies once it reaches the shard's share of the space left below 85%.
- **Cost.** A busy shard of compressible data runs more passes as the pool approaches 85% (not measured).
- **Tests.** `CollectionPolicy.CompressibleOverwritesStartAPassBeforeTheyCanFillThePool`, and `compressible_overwrites_cause_false_enospc.py`.
