# A read waited for a silent bucket after its drives had returned

Found by independent model testers of client histories and of the storage engine.

**Symptom.** With a silent bucket, a drive fault of under 1 s made reads wait 19 s.

**Cause.** Once a read had sent its GET, it never asked a drive again.

**Fix.** While it waits for the object store, it asks the drives that have not delivered every 200 ms.

**Cost.** Up to 7 small requests per 200 ms of such a wait. Not measured.

**Tests.** `StripReadTest.AsksAReturningDriveWhileTheObjectStoreIsSilent`, and both `read_waits_for_silent_bucket.py` in
`tests/reproductions`.
