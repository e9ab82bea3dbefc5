# A new array took admin tokens over HTTP, and trusted any client that stated a host's name

- **Found by** the developers, and listed as known issues.
- **Symptom.** With the packaged file, tokens crossed the network in plaintext, any machine could state a host's NQN, and every
  local user of a controller could use every volume from a loopback source address.
- **Cause.** TLS and host secrets were optional, and loopback was always trusted.
- **Fix.** Unless the array is local, `array create` needs a certificate or `admin.allow_plaintext`, and sets
  `Catalog::has_access_rules`. A grant then needs a secret, and loopback clients are ordinary hosts. Earlier arrays lack the flag, so an
  upgrade changes nothing. A wildcard address no longer counts as local, for the key either.
- **Rejected.** Storing the two `hosts.allow_*` settings at creation: an operator learns only at the first attachment that a kernel lacks
  DH-HMAC-CHAP, and a restore into a local array would have kept the rules. Each controller applies its own file to the flag instead.
- **Tests.** `ArrayFormatTest.CreateNeedsAdminTlsUnlessPlaintextIsAllowed` and `NewArrayNeedsHostSecretsAndRestrictsLoopback`;
  `test_the_example_configuration_serves_only_granted_hosts`.
- **Cost.** One byte of the catalog.
