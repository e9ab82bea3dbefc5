# A revoked host's waiting requests reached the next host's data

**Found by** an independent model tester of the client protocols. Under a rate limit, an NVMe host's requests ran for 4 s
after `host revoke`, and read and overwrote the next host's data.

**Cause.** Only the frontend checked grants, when a request arrived. The rest of a started NBD write, and pieces that waited
at the owner, had the same gap.

**Fix.** Each request names its host and the catalog version that allowed it. An owner with a later catalog checks again: a
write where it enters the log, and a read after its data is fetched.

**Cost.** 18 bytes more per forwarded piece. The time is not measured.

**Tests.** `AccessCacheTest`, and `tests/reproductions/clients/revoked_host_overwrites_next_host.py`. A second tester's
`revoked_nbd_host_overwrites_next_host.py` shows the NBD cases.
`test_a_partitioned_controller_serves_no_request_after_access_ends` covers a controller that is cut off during the command. It
found no fault.
