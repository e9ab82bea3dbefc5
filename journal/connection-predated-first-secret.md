# A connection that predated its host's first secret kept all access

**Found by** an independent model tester. It survived rotations, and got later grants.

**Cause.** Such a connection stays open so that a running host can be converted, and nothing bounded that.

**Fix.** It keeps only the grants that it had, and depends on the first secret as if it had proved it. A rotation therefore ends it, on NBD too. The audit log has a refusal for each such NVMe path.

**Rejected.** Closing it at `host add-secret`: the host cannot have the secret yet, and Linux deletes a path whose authentication fails, so every
conversion would fail I/O. Closing it at the next grant has the same effect at a less expected time.

**Test.** `NvmeAccessTest.AssociationThatPredatesTheFirstSecretGetsNoLaterGrantAndEndsWithThatSecret`.

**A regression of the first fix**, found by an independent model tester: an NBD connection kept depending on a secret that `--disable-authentication` had
removed, so the next `host add-secret` closed it. It now follows its host's oldest secret. See `NbdTransmissionTest.ConnectionWithoutASecretEndsOnlyWithARotation`.

**Cost.** A converted host sees new volumes only on the paths that it has reconnected.
