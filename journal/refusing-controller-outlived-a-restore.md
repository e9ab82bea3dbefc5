# A controller that had refused old log devices outlived the restore

- **Found by** an independent model tester of operations, as a lead.
- **Symptom.** After the advised restore, the old controller kept running and served nothing.
- **Cause.** The refusal ended the loop that notices drives of another array.
- **Fix.** The controller keeps watching its drives, and exits when 5 of the first 7 belong to another array.
- **Cost.** None known.
- **Test.** `test_refusing_controller_exits_when_its_drives_are_restored`.
