# An expansion accepted used drives with the array's id

- **Found by** an independent model tester, as a lead.
- **Symptom.** `array expand` added drives that a clone or a later state of the same array had used. Their roots can outrank
  the root of a log that moves there.
- **Cause.** It relied on the handshake, which accepts a blank drive and a drive of the array alike.
- **Fix.** Every new drive must be blank.
- **Cost.** The operator must wipe a used drive before an expansion.
- **Test.** `test_expansion_refuses_used_drives_of_the_same_array`.
