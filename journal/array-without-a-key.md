# `array create` made a plaintext array by default

- **Found by** the developers, and listed as a known issue.
- **Symptom.** A file without a key gave an unencrypted array, with only a notice.
- **Cause.** The key was optional.
- **Fix.** The command refuses unless every node is on loopback or `encryption.allow_plaintext` is set. The check follows that for an
  existing array, so a repetition still exits with 3.
- **Test.** `ArrayFormatTest.CreateNeedsAKeyUnlessPlaintextIsAllowed`.
