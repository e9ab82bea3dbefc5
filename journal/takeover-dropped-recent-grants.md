# A takeover with the current catalog failed requests under an older grant

- **Found by** a review of the code, as a lead: could a revoked request apply?
- **Symptom.** A granted write that waited across 18,000 grants and a takeover got Invalid Namespace. No revoked request applies this
  way, because [the stored list of grants](forgotten-grant-revived-a-request.md) errs towards refusal.
- **Cause.** A new leader completed the stored list only from an earlier catalog, not from one of the same version. If it had to
  rewrite the catalog, as when that held [extra grants](takeover-after-bulk-grants.md), the stored list replaced its complete one.
- **Fix.** It also uses a catalog of the same version.
- **Cost.** None.
- **Test.** `test_a_takeover_by_a_follower_with_the_current_catalog_keeps_an_older_grant`.
