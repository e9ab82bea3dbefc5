# A local array of 7 drives from 0.1.0 could not be expanded

- **Found by** an independent model tester of operations.
- **Symptom.** `cluster up --drive-count 14` failed, because two drives had the same port.
- **Cause.** New drives got the ports that they have in a new array. Release 0.1.0 had given those to the first drive group.
- **Fix.** For that layout, which the object store's port identifies, new drives start at the next block of ports.
- **Cost.** Such an array uses a second block of 100 ports.
- **Test.** `upgraded_local_array_cannot_expand.py`.
