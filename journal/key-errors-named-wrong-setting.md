# Key errors named `encryption.key_file` for keys from `encryption.key_command`

- **Found by** an independent model tester.
- **Cause.** The messages predate the second setting.
- **Fix.** They name the setting in use, or both where the code has only the keys.
- **Cost.** None.
- **Test.** `test_encryption.py` checks the error for a missing key.
