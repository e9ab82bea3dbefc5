# A controller stays ineligible after a vacant slot has lowered the quorum

- **Found by** an independent model tester of failover, reading [an earlier fix](leader-yields-to-blocked-peer.md). Confirmed in the simulator only.
- **Symptom.** The leader lacked drive group 1 and its peer, which reached 4 members of the catalog. A drive that only the leader reached restarted, and failed
  again during its admission. Its slot stayed vacant, so the peer could have served every shard, but the leader did not yield.
- **Cause.** `Takeover::lacks_catalog_members` judged by heartbeats, which do not show a vacant slot.
- **Fix.** The standby controller reads the drives' roots. It is eligible while a later root has a vacant slot and 4 members that respond.
- **Failed attempt.** Forgetting the failed takeover when the leader reports the loss of a drive. The test still failed, and the leader yielded in vain
  when the drive merely restarted.
- **Cost.** One query per drive and failure timeout, in standby after such a failed takeover. A query that meets the brief vacancy of an ordinary
  admission can make the leader yield once in vain.
- **Test.** `VacantSlotTest.BlockedPeerTakesOverWithFourMembers`.
