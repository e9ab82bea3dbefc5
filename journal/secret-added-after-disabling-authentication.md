# `host add-secret` closed a host's connections after authentication had been disabled

**Found by** an independent model tester. After `remove-secret --disable-authentication`, the next `add-secret` closed both NVMe paths, and Linux removed
the devices. NBD connections had the same rule.

**Cause.** A connection kept the id of the secret that it had proved. That id counted as removed as soon as the host had any secret again.

**Fix.** Such a connection now counts as one that predates the next first secret: it keeps its volumes, gets no later grant, and ends with that secret.

**Cost.** None. To end the connections of a compromised secret, add the new secret before you remove the old one.

**Test.** `test_connections_continue_when_authentication_is_disabled_and_enabled`.
