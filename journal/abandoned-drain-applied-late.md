# An abandoned `controller drain` applied after its reversal

**Found by** a model developer, as the remainder of [the fix for catalog changes](failed-catalog-change-applied-late.md).

**Cause.** Drain, resume and a forced takeover change no catalog, so nothing compared them with later commands. An expansion ignored
its base version.

**Fix.** Each status has an id, which commands send back. A controller refuses these three, and an adoption that forces a takeover,
if the id is over 10 s old, precedes another of them, or is of another process. A command that is still running then repeats its
request. An expansion expires with its base version; no test covers that.

**Cost.** One status field and one header. A program that omits the header gets no protection.

**Tests.** `test_an_abandoned_drain_that_is_delivered_after_its_reversal_is_discarded` and `RequestFenceTest`.

**Expected failure.** `test_an_abandoned_drain_without_a_base_status_id_is_discarded_after_its_reversal`.

**Later fix.** Version 0.6 has [required preconditions](api-preconditions.md).
