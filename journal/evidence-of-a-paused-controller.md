# Old log devices were accepted while one controller was paused

- **Found by** an independent model tester of the core.
- **Symptom.** Every drive restarted on old log devices while the follower was paused or restarted. Its acknowledged write was
  lost under `healthy`.
- **Cause.** Only the follower and the reverted drives knew of the write. When the follower resumed, it took the later epoch for a
  complete recovery.
- **Fix.** Each controller copies its peer's progress every heartbeat interval. A process also refuses to acquire a log that lacks
  the last record which it committed, until the takeover is forced. So a controller that resumes with the only evidence stops each
  such shard when it gets it back.
- **Cost.** One small request per heartbeat interval and controller, which visits each worker. Not measured.
- **Not fixable.** In run A, the power fails just after the copies are made, and controller 1 is destroyed. In run B, controller 1
  acknowledges a write and its VM is paused; every drive is then reverted, and controller 0 restarts. Controller 0 sees the same
  devices, the same bucket and the same silence. It must serve in A, so it serves in B until its peer resumes.
- **Tests.** `paused_peer_evidence_is_skipped.py`, and in `OldLogTest`,
  `RunningControllerHasTheEvidenceOfItsPausedOrRestartedPeer`, `ResumedControllerRefusesALogThatLacksItsRecordUntilItIsForced` and
  `ExpectedFailureOldDevicesAreNotServedWhileTheOnlyEvidenceIsPaused`.
