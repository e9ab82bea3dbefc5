# The documented rolling restart cannot disable admin TLS

**Found by:** an independent model tester of the operator's tools.

**Symptom:** Once the file had no certificate, `drive can-stop` said that no controller responds.

**Cause:** Commands take the scheme from the file, and a node that started with TLS refused HTTP.

**Fix:** Such a node also accepts HTTP while its own file is valid and has no certificate. A command whose file has a
certificate still uses only TLS.

**Cost:** Each connection without TLS to such a node reads the file.

**Test:** `test_a_rolling_restart_disables_tls`.
