# The verdict on old log devices skipped a running controller

- **Found by** an independent model tester of the core.
- **Symptom.** Every drive restarted on old log devices under running controllers. A write that only the follower knew of was lost.
- **Cause.** The controllers' link was closed at the moment of the comparison, and a failed request counted as no evidence.
- **Fix.** Without the peer's reply, the verdict on drive group 0 waits 1.5 s. By then a peer that reaches the drives has stored its latest change there.
- **Cost.** An array that restarts with only one controller starts about 2 s later.
- **Follow-up.** That left out [a paused peer](evidence-of-a-paused-controller.md).
- **Tests.** `OldLogTest.VerdictWaitsForTheEvidenceOfADisconnectedPeer`, `running_peer_evidence_is_skipped.py`.
