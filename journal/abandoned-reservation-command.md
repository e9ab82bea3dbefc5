# An abandoned reservation command readmitted a preempted host

**Found by** an independent model tester. The network delayed a Register, which the host repeated on its other path. The original arrived after the host's preemption.

**Cause.** Writes need a proof that the host still uses their association, and reservation commands did not.

**Fix.** Each command that changes the state obtains that proof. A host can abandon the path just after it, so the commit also requires the volume's
state to equal that from before the proof, and otherwise the proof is repeated. The state includes the ids of its last commands, so it never recurs.

**Test.** `NvmeAccessTest.ReservationCommandAppliesOnlyAfterAProofThatFollowsTheLastChange`.

**Cost.** One round trip to the host per command, and another after each concurrent change of that volume's state.
