# A revoked write applied once the catalog had forgotten the next grant

**Found by** a model developer, as the remainder of [an earlier fix](waiting-requests-after-a-new-grant.md).

**Symptom.** An NVMe write waited behind a rate limit on a paused follower. Its volume was revoked and granted again, and 12,000
other grants followed. The write then applied.

**Cause.** The catalog kept 40 KiB of recent grants, and the absence of an entry counted as proof of an uninterrupted grant.

**Fix.** Forgetting now errs towards refusal: an entry that loses its volume ids stands for all volumes of its host, and the last
omitted entry stands for all hosts. By itself that would fail other hosts' requests during bulk grants, so only the stored form is
cut to 40 KiB. In memory and between the controllers, the list has the last 16,384 grant commands that are still in force, and a
new leader completes the stored list from its previous catalog. No format or protocol version changes.

**Cost.** Up to about 3 MiB more per catalog in memory and per catalog message, by calculation. A request with a valid grant fails,
and an NBD connection ends, in two cases:

- The request waits across 16,384 grant commands, or the connection's controller skips that many.
- Its controller takes over the catalog after it has missed more grants than [the catalog has room for](takeover-after-bulk-grants.md).

**Tests.** `test_many_grants_neither_revive_a_revoked_write_nor_fail_another`, whose paused follower fails without the fix, and
`CatalogEditsTest.ManyLaterGrantsNeitherHideAnInterruptionNorInvalidateOtherRequests`.

**What remains.** An NVMe command that reaches the array only after its host's next grant is served. The array receives the same bytes
whether the host sent it before the revocation or after that grant. Ending the association would tell them apart, but Linux then sends
its outstanding commands again on the next one. The expected failure is
`test_a_write_that_the_network_delays_past_a_revocation_and_the_next_grant_is_refused`.

**Later fix.** [A namespace id per grant](namespace-id-per-grant.md).
