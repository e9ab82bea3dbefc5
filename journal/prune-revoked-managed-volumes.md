# `apply --prune` revoked mounted CSI volumes

- **Found by** two independent model testers.
- **Symptom.** A node that was added with `host add` was removed with its `managed-by` grants, and its pods got EIO.
- **Cause.** Only listed hosts kept such grants. The test asserted the removal.
- **Fix.** An unlisted host with such a grant remains, and loses its other grants. The first fix left it those of snapshots and of deleted
  volumes, as for a listed host; an independent model tester found that.
- **Cost.** None.
- **Tests.** The test of `--prune` in `test_apply.py`.
