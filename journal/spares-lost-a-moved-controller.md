# Spares never reached a controller at a new address

- **Found by** an independent model tester.
- **Symptom.** It listed every spare as down. If spares held 3 slots of drive group 0, it could not start without its peer.
- **Cause.** Drives announced themselves to the addresses that they had read at their start.
- **Fix.** A drive takes the address from the controller's heartbeats, and a spare from the peer's replies. If a controller does not answer
  there, they try the address in their file, which they parse again after it changes.
- **Test.** `SpareTest.SparesAndTheirSlotsFollowAControllerToItsNewAddress` and `SpareFindsAMovedControllerInItsChangedFile`.
