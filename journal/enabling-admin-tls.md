# The documented rolling restart cannot enable admin TLS

**Found by:** independent model testers of administration and of upgrades.

**Symptom:** Once the file had a certificate, `drive can-stop` said that the array was not running.

**Cause:** Commands take the scheme from the file, and the controllers still serve HTTP.

**Fix:** A node reads the TLS settings and their files again when a connection starts with a TLS handshake. Commands thus reach
a node that has not restarted yet, and never use HTTP. The replacement of a self-signed certificate had the same fault.

**Cost:** Each TLS connection reads three files; the time is not measured. The files must be on the controllers before
commands use them.

**Test:** `tests/reproductions/upgrade/enabling_tls_breaks_rolling_restart.py`, and
`test_commands_work_between_the_replacement_of_a_certificate_and_the_restart`.

**Failed attempts:** A fallback to HTTP was rejected without a trial, because anyone who can break a handshake would
obtain the token.
