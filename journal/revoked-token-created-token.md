# An expiring token created a permanent one

- **Found by** an independent model tester.
- **Symptom.** A token that revoked itself while it created another one got a token without expiry, in 15 of 40 attempts.
- **Cause.** The last authentication preceded the catalog update, and the creator's limit applied only if the creator still existed.
- **Fix.** Every change checks, within its update, that the catalog still has the request's token, by name and digest.
- **Cost.** None.
- **Tests.** `CatalogChangeTest.ChangeFailsIfItsTokenWasRevokedAfterTheAuthentication`.
