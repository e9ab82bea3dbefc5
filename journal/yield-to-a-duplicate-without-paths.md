# A slow controller yields to a duplicate that no host reaches

- **Found by** the simulator: seed 93951 of `4fe4f0d`.
- **Symptom.** Controller 0 was paused, and a duplicate at another address replaced it. Controller 1 had 67 ms of delay, and yielded.
  The hosts had no path to the duplicate, so they stalled until a fault ended.
- **Cause.** A controller yields without knowing the hosts' paths.
- **Fixed only later,** by [one failover policy](one-failover-policy.md). In one run the new process is a replacement that the hosts will try once their connections close. In the other they do not
  know its address. The array sees the same until it has yielded. Returning if no host follows would be a new mechanism, and was not attempted.
- **Test.** `SlowLinkTest.SlowControllerKeepsTheHostsThatHaveNoPathToItsNewPeer`.
