# Revoked overlapping discard ranges were refused recursively

- Found by: an independent model tester of NBD and NVMe, by reading. A second one crashed a controller that had an unlimited or 4 MiB stack limit.
- Cause: the refusal of a revoked write started the next overlapping one, which was refused in a nested call. The tester estimated 976 bytes for
  each of up to 8,400 ranges, against a stack of 8 MiB.
- Fix: `ClientConnection::refuse_revoked_request` refuses them in a loop.
- Cost: none.
- Test: `NvmeIoTest.RevokedOverlappingRangesAreRefusedInOrderWithoutRecursion`, which detects the recursion by the order of the completions,
  and `revocation_overflows_worker_stack.py`.
