# A copy that had received nothing passed its verification

**Found by** an independent model tester of restore. `verify --hold nightly` checked the previous night's hold.

**Cause.** The backup bucket and the command line are the same as on the previous night, so they cannot tell the two
runs apart.

**Fix.** The documented procedure passes the hold's qualified name. For scripts that pass the plain name, `array hold`
records the qualified name on its host, and the verification compares with that, and with the holds in the copy's newest
catalog.

**Cost.** One small file per array and hold name. Without a record, the verification refuses a plain name and prints the qualified
one, so a script on another host must pass that. An earlier version passed on the previous hold there.

**Test.** `tests/reproductions/restore/failed_copy_passes_verification.py`,
`test_a_copy_without_the_last_hold_fails_and_keeps_the_earlier_one`.

Refusing to reuse a name was rejected, because every existing nightly script would stop making backups.

**Open.** Take a user who created yesterday's hold. In one run it is the last one, and was copied. In the other, someone on another host created one
more today, and nothing was copied. The command, the record and every object are the same, and `--bucket-only` must work without any node. Both
runs verify the last hold that this user created, and print its qualified name. That case of
`test_another_user_cannot_verify_an_outdated_copy_by_the_plain_hold_name` is expected to fail.
