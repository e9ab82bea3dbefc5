# `array verify` failed on a healthy array

**Found by** independent model testers of restore and of the admin tools. At 100 ms of bucket latency it failed 20 of 20
times.

**Cause.** The verification starts a check of each root copy, and a running check counted as a missing copy. In the
other direction, nothing ensured that an owner had started its check, or that a drive had its live sets. Five failed
listings in a row also failed it at once.

**Fix.** Each owner reports the verifications since whose start it has checked its root copy, and the result waits for
all of them. A drive waits 10 s for its live sets, and retries listings for 20 s.

**Cost.** A root copy that cannot be read or repaired is reported after 20 s.

**Test.** `tests/reproductions/restore/verify_fails_on_healthy_array.py`,
`tests/reproductions/admin/verify_fails_on_a_healthy_array.py`, and the `test_verify_` cases of
`tests/cluster/test_backups.py`.
