# Controller 1 stayed connected to a peer that the drives refused

**Found by** the simulator, in a trial that left extra nodes running during the progress check.

**Symptom.** After a power cut, two processes ran as controller 0. The drives admitted the second, which led. Controller 1
never joined it, and so served no host.

**Cause.** Controller 1 had connected to the first process. While connected, it ignored the address that the drives
reported for its peer, because a starting drive can briefly admit a duplicate.

**Fix.** If the connected peer says that it cannot serve, and the drives report an active one at another address, the
controller closes the connection and uses that address.

**Cost.** None expected. Not measured.

**Test.** `ControllerJoinsTheDuplicateOfItsPeerThatTheDrivesHaveAdmitted`.
