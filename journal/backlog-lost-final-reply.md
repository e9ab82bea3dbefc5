# A backlog of replies cost an NBD connection its final reply

- **Found by** an independent model tester of NBD.
- **Symptom.** After a deletion, four paused QEMU readers were reset, reconnected, and wrote into the next volume of that name. A revocation
  reset a connection with over 1 MiB of block status replies.
- **Cause.** Only a revocation [truncated the backlog](qemu-resumed-after-revocation.md), so a deleted volume's backlogs exceeded the memory
  of their new account. Only read replies marked a boundary for the truncation.
- **Fix.** A deletion truncates the backlog too, and block status replies mark boundaries.
- **Cost.** A slow reader of a deleted volume loses replies that were already queued.
- **What remains.** A deposition resets a connection whose final reply is queued. Earlier replies precede it in the stream, and a deposed
  controller must not send those. `deposition_resets_revoked_backlog.py` is an expected failure; no fix was tried.
- **Tests.** `deletion_resets_readers_with_backlogs.py` and `revocation_resets_block_status_backlog.py`.
