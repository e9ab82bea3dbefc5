# A quota refused writes after discards

- **Found by** an independent model tester.
- **Symptom.** A volume of over 1 GiB kept getting ENOSPC after discards took it 10% below its quota.
- **Cause.** It was counted again only after 3% of its blocks had changed, and it could not write.
- **Fix.** A family with a volume whose writes are refused is counted after any change.
- **Cost.** More scans of such a family, with the usual pauses between them.
- **Tests.** `LargeVolumeUsageTest.LargeVolumeAtItsQuotaIsCountedAfterASmallDiscard`.
