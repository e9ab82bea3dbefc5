# A schedule deleted the base of a running backup

- **Found by** an independent model tester.
- **Symptom.** A block status request got EIO once the base of its dirty bitmap had passed `--keep`.
- **Cause.** Only the export counted as attached.
- **Fix.** A connection attaches the base of each context that it has selected.
- **Cost.** Deleting such a base by command needs `--force`.
- **Tests.** `NbdNegotiationTest.BaseOfADirtyBitmapIsAttachedWhileTheConnectionLasts`.
