# `apply --prune` revoked mounted CSI volumes

- **Found by** two independent model testers.
- **Symptom.** A node that was added with `host add` was removed with its `managed-by` grants, and its pods got EIO.
- **Cause.** Only listed hosts kept such grants. The test asserted the removal.
- **Fix.** An unlisted host with such a grant remains, and loses its other grants.
- **Cost.** None.
- **Tests.** The test of `--prune` in `test_apply.py`.
