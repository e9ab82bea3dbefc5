# An accepted loss brought back only the leader's shards

- **Found by** an independent model tester of the verdict on old log devices.
- **Symptom.** After `force-takeover` on old devices of drive group 0, the follower's shards needed a second command.
- **Cause.** The command accepted only the losses that each controller had reported, and the standby had made no comparison.
- **Fix.** Each controller tells the other for which drive processes the operator has accepted a loss.
- **Cost.** One more field between the controllers, in protocol version 5.
- **Test.** `forced_takeover_leaves_follower_refusing.py`.
