# An NVMe write after a new grant is refused (open)

- Found by: an independent model tester of the clients.
- Symptom: a follower is paused across a revocation and a new grant. A write that is sent to it after the grant gets Invalid Namespace.
- Cause, from reading: `IoQueue` stamps the command with its stale catalog version, and the owner's `has_later_grant` refuses it.
- Fix: none has been attempted. The command carries nothing that distinguishes it from one that entered the socket before the
  revocation, which must be refused.
- Test: `tests/reproductions/clients/write_after_new_grant_is_refused.py`, an expected failure.
