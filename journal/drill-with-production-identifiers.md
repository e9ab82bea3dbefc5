# A drill could keep production's NVMe identifiers

**Found by** the project's own documents, and an independent model tester of the operator's tools. Without `--drill`, a
restore kept the identifiers of a running source if it read a copy of the bucket, or if the source could not upload.

**Cause.** Tokens in the bucket were the only evidence of a running source.

**Fix.** The restore also connects to the drives in the source's catalog. A drive's `Hello` has its array id while a
controller runs, so the drill needs no secret of production.

**Cost.** Up to 2 s per restore. The array id is visible without authentication.

**Test.** `tests/reproductions/restore/source_without_uploads_counts_as_stopped.py`,
`test_a_restore_from_a_copy_of_a_running_array_is_a_drill`.

**Open.** Take two runs in which every node of the source is off, or unreachable with no tokens arriving, and the same
command runs on the same objects. In one the source is destroyed, and hosts need its identifiers. In the other it
returns tomorrow, and they must differ. The restore has the same inputs in both, so only `--drill` can decide.
`test_a_drill_of_a_stopped_source_gets_new_identifiers_without_the_option` is expected to fail.
So is `test_a_drill_from_a_copy_of_an_unreachable_source_gets_new_identifiers_without_the_option`.
