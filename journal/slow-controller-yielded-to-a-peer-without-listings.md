# A slow controller yielded to a peer that could not list the bucket

- **Found by** the simulator: seed 209533 of `1a62ee4`.
- **Symptom.** One controller had 29 ms of delay, and the other was denied LIST. After a power cut no volume was served.
- **Cause.** The verdict on restarted drives needs a listing. The slow controller stood by unless its peer lacked GET or PUT.
- **Fix.** A slow controller with full bucket access does not stand by for a peer with any failing kind of request.
- **Cost.** While the peer lacks LIST or DELETE, the slow controller owns every shard.
- **Test.** `BucketWaitTest.SlowControllerVerifiesARestartThatItsPeerCannotList`.
