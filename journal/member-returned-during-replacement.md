# A member that returned during its replacement stalled its shard permanently

- **Found by** the simulator.
- **Symptom.** A duplicate briefly answered for a drive. After the original had returned and 3 other drives had restarted, the shard waited for no drive.
- **Cause.** The owner had stopped using the member, so only 3 voted and the flush could not commit. It kept its epoch, because the root still had 4 live members.
- **Fix.** A member that returns before its slot is vacated votes again. One that the owner no longer uses counts as lost.
- **Cost.** None known.
- **Test.** `TopologyTest.MemberThatReturnsDuringItsReplacementVotesAgain`.
