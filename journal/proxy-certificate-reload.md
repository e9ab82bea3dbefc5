# Behind an HTTPS proxy, `ca_file` was never read again

**Found by:** an independent model tester of administration.

**Symptom:** After the proxy changed to a certificate that had been added to `ca_file`, flush stopped until every node
was restarted.

**Cause:** The tunnel turned the certificate error into a transport error, and only errors of a request caused a reload.

**Fix:** The tunnel keeps the error's code, and an error while connecting causes the reload too.

**Cost:** An untrusted proxy now stops a starting node, as an untrusted server does.

**Test:** `tests/reproductions/admin/https_proxy_authority_is_not_reloaded.py`.

**Failed attempts:** None.
