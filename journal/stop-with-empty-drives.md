# `drive can-stop` approved a third drive while two were empty

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** In a bucket outage, two drives restarted without their local disks. `can-stop` approved a third, and reads
then hung.

**Cause:** The guard counted only members of the log.

**Fix:** It also needs 5 other drives that can read all their strips, from the local disk or the bucket. The command
first waits up to 6 s for drives that are comparing their disks.

**Cost:** A rolling restart can stop earlier in a bucket outage.

**Test:** `HealthTest.DrivesThatCanReadNoCopyOfTheirStripsCountAgainstAStop`,
`tests/reproductions/upgrade/third_drive_approved_while_two_are_empty.py`.

**Failed attempts:** None.
