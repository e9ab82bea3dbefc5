# Hung local disks stalled flush

- **Found by** an independent model tester of the core.
- **Symptom.** While the local disks of 4 drives of a drive group hung, all volumes stalled for 15 to 20 s, and `status` did not name the disks.
- **Cause.** A drive answered a strip's write or deletion only after its local disk had, and a controller takes a slow majority for a slow bucket.
- **Fix.** A local write or removal fails after 5 s, and further ones fail at once until it ends. The drive then behaves as with a broken disk.
- **Cost.** A disk that takes over 5 s lacks the strips of that time, and refills them from the bucket.
- **Test.** `SegmentWrite.HungDisksOfMostDrivesCountAsBroken`.
