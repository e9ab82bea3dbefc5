# A repeated key rotation did not wait for the replica

- **Found by** an independent model tester.
- **Symptom.** After an interrupted `array rotate-key`, a repetition exited with 3 at once. With the old key removed, the replica could not
  be restored.
- **Cause.** The command returned `already_applied` before its wait for the replica.
- **Fix.** It waits first.
- **Test.** `test_replica.py::test_a_key_rotation_returns_once_the_new_key_opens_the_replica[True]`.
