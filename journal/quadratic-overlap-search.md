# The search for overlapping writes took quadratic time

**Found by** an independent model tester of the client protocols: 80,000 sector writes within 64 KiB took 18.7 s.

**Cause.** Each write examined every earlier waiting write that began up to 64 KiB before it.

**Fix.** Equal ranges are skipped together, and size classes start at one sector.

**Cost.** None known.

**Test.** `WaitingMutationsTest`.
