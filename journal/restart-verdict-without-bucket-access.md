# A controller without bucket access kept restarted drives offline

**Found by** the simulator. In both cases no volume was served until that controller's access returned.

| Trigger | Cause | Fix |
|---|---|---|
| Drive group 0 restarts while the leader has no access, and its peer is in standby | The leader handed over its shards, but a hand-over needs the catalog, whose takeover waited for the bucket. The peer does not compete with a controller that has clients. | The leader stands by. |
| After a power cut, a controller asks for the verdict in vain, and its peer obtains it. Any time later, the peer fails. | The first controller remembered its open question, and asked it again before any fence, although the drives had been accepted. | A higher epoch or another view discards the question. The next fence shows whether it is needed. |

**Cost.** In the first case the leader's clients reconnect.

**Tests.** `BucketWaitTest.LeaderWithoutBucketAccessYieldsWhenADriveGroupRestarts` and
`TakeoverNeedsNoBucketOnceThePeerHasAcceptedTheRestartedDrives`.
