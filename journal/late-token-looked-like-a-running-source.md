# A restore took a destroyed array for a running one

**Found by** the simulator: seeds 30716 and 63797 of `e7df621`.

**Symptom.** Seconds after every node had been destroyed, `array restore` refused with "array is running".

**Cause.** The restore polls the source's tokens, and allowed one late PUT by ignoring a rise of the serial number by 1.
But an earlier late PUT can put back an old token. The seeds' restores saw one change each: from 6 to 10, and from 2 to 10.
By the same comparison, a running source whose token went back after the first read could have passed for stopped.

**Fix.** The restore counts the rises that it sees, and takes two for a running source. Any change extends the polling.
Two late PUTs in ascending order still cause a refusal, which a repetition of the command passes.

**Cost.** After a token has gone back, a restore polls for 10 s instead of 5 s.

**Test.** `LateTokenUploadDoesNotMakeAStoppedSourceLookRunning`. With only this change, both seeds pass on `e7df621`.

**Two late PUTs cannot be told apart.** In one run the source died, and the network delivers its last two tokens during the polling. In
the other it runs, writes those two, and is then cut off from the bucket and from the restore. The restore reads the same bytes at the
same times. A higher count only moves the pair, and takes more running sources for stopped, which is the worse error.
Seed 6678 of `e4128fc` is this case: controller 0's token is written 1.3 s and 2.9 s after every node was destroyed.
`TwoLateTokenUploadsMakeAStoppedSourceLookRunning` shows it as an expected failure.

## Waiting for the renewals to end

Counting renewals was the wrong question: late uploads end, and renewals do not. A restore that would refuse now repeats the probe for 15 s, and
continues after the first one that finds the source stopped. That probe is the same evidence as the repetition of the command gave.
The refusal of a running source takes 15 to 20 s in place of 4 s. The test is `TwoLateTokenUploadsDoNotMakeAStoppedSourceLookRunning`.
