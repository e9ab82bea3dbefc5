# A short fault of controller 0 reset the clients of controller 1

**Found by** two independent model testers.

**Symptom.** After a pause of controller 0 for about 1 s, or a network fault of 0.65 s, the faultless controller 1 closed all its client connections.

**Cause.** The session ended just as controller 0 came back. Both were eligible, controller 0 won the tie, and the loser of an election resets its clients.

**Fix.** A controller that has heard from no drive of drive group 0 for half of `array.failure_timeout` says so in its presence for the next 2 s, and loses a tie.

**Cost.** The clients of the controller that had the fault are reset, as they are after a longer one.

**Tests.** `DepositionTest.ControllerThatHadNoFaultKeepsItsClients`; `leader_network_fault_resets_follower_clients.py` and
`paused_controller_resets_healthy_peer.py` in `tests/reproductions`.
