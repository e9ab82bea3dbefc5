# A read never waited for a drive that was slower than the bucket

**Found by** the simulator.

**Symptom.** A segment had 4 local strips and one object. Its reads hung for good, with "drives of the segment do not answer".

**Cause.** Once the drives alone could not succeed, an attempt stopped waiting for them, and ended with the last answer of the bucket.
Each retry abandoned the slowest drive's reply again.

**Fix.** After the objects, the attempt waits for the open drive requests if they could complete it.

**Cost.** None measured.

**Test.** `StripReadTest.CombinesAnObjectWithADriveThatAnswersAfterTheBucket`.
