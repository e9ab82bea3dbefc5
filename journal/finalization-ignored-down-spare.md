# `array upgrade finalize` ignored a spare that was down

- **Found by** an independent model tester. The spare was refused when it returned with the older release.
- **Cause.** Replaced drives are listed as spares, and may never return, so every spare that was down was ignored.
- **Fix.** Only replaced drives are ignored.
- **Cost.** A spare that is gone, and still in the configuration file, needs `--force`.
- **Test.** `HealthTest.SpareThatIsDownDelaysTheFinalizationUnlessItIsAReplacedDrive`.
