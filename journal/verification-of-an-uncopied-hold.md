# A copy that had received nothing passed its verification

**Found by** an independent model tester of restore. `verify --hold nightly` checked the previous night's hold.

**Cause.** The backup bucket and the command line are the same as on the previous night, so they cannot tell the two
runs apart.

**Fix.** The documented procedure passes the hold's qualified name. For scripts that pass the plain name, `array hold`
records the qualified name on its host, and the verification compares with that, and with the holds in the copy's newest
catalog.

**Cost.** One small file per array and hold name. A plain name that is verified on another host, in a copy that has
received nothing, still selects the earlier hold, whose qualified name is printed.

**Test.** `tests/reproductions/restore/failed_copy_passes_verification.py`,
`test_a_copy_without_the_last_hold_fails_and_keeps_the_earlier_one`.

Refusing to reuse a name was rejected, because every existing nightly script would stop making backups.

**Two runs on another host.** In one, the last hold was taken yesterday and copied. In the other, one more was taken today and nothing was
copied. The command, its configuration and every object are the same, and `--bucket-only` must work without any node. The first run must
pass, as it is the check before a disaster restore. A file in a shared directory would cover other users, but not other hosts.
