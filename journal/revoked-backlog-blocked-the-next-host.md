# A revoked host's waiting writes held the next host's writes

**Found by** an independent model tester of the client protocols. Under a limit of 1 MB/s, the next host's 4 KiB write took 16.6 s.

**Cause.** Each revoked piece had to pass the limit before the owner refused it, and overlapping writes waited behind it.

**Fix.** At a catalog change, routers refuse the revoked requests of limited volumes.

**Cost.** One scan of the waiting requests per catalog change; not measured.

**Test.** `test_a_revocation_ends_a_write_that_waits_behind_a_limit`.
