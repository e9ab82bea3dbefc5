# The documented rolling restart cannot disable admin TLS

**Found by:** an independent model tester of the operator's tools.

**Symptom:** Once the file had no certificate, `drive can-stop` said that no controller responds.

**Cause:** Commands take the scheme from the file, and a node that started with TLS refused HTTP. Commands for one node
took it from `admin_url` in the status, so they also sent the token by HTTP while TLS was being enabled.

**Fix:** Such a node also accepts HTTP while its own file is valid and has no certificate. A command uses its own scheme
for every node.

**Cost:** Each connection without TLS to such a node reads the file. Behind a proxy that terminates TLS, commands no longer
reach single nodes by HTTP.

**Test:** `test_a_rolling_restart_disables_tls` and `test_a_tls_command_does_not_follow_an_http_url_of_the_status`.
