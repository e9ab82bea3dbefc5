# The documented rolling restart cannot enable admin TLS

**Found by:** independent model testers of administration and of upgrades.

**Symptom:** Once the file had a certificate, `drive can-stop` said that the array was not running.

**Cause:** Commands take the scheme from the file, and the controllers still serve HTTP.

**Fix:** Only in part: the error names the cause, and `--endpoint` reaches such a controller. The unchanged procedure
still fails.

**Cost:** None.

**Test:** `tests/reproductions/admin/enabling_admin_tls_breaks_rolling_restart.py`. The open part is
`tests/reproductions/upgrade/enabling_tls_breaks_rolling_restart.py`.

**Failed attempts:** A fallback to HTTP was rejected without a trial, because anyone who can break a handshake would
obtain the token.
