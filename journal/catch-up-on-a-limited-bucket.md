# After an outage, a bucket with limited bandwidth lets the logs fill

- **Found by** an independent model tester. **Not fixed.**
- **Symptom.** The load needs 14.3 MB/s of uploads. After an outage of 20 s, the bucket takes 20 MB/s, shared by its connections. The logs keep filling, and writes stall.
- **Cause.** The backlog's oldest segments share the bandwidth with every new one, so all finish late. Uploads that take over 4 s are also repeated as hung.
- **Test.** `HedgingTest.ExpectedFailureUploadsThatWaitForBandwidthAreNotRepeated` shows the repetitions. The simulated bucket serves uploads in order, so it does not show the rest.

One run of each attempt on real processes, for 60 s after the outage, which left the logs 51% full:

| Attempt | Peak log fill | Longest write |
|---|---|---|
| None | 96% after 30 s, which ended the run | Over 1 s |
| No repetition of hung strip uploads | 89% | Under 0.1 s |
| New segments join the end of a backlog, and the upload window shrinks after an upload of over 2 s | 63% | 0.1 s |
| Both | 70% | 0.1 s |

None was kept. Without repetitions, a hung upload waits for its timeout. The window cannot tell a saturated bucket from one whose every request takes 2 s,
where it would limit all flushes of a shard to one segment at a time, and it was not measured at peak load. No attempt drained the logs either.
The next step is to judge an upload by the bytes that TCP acknowledges, and not by its duration.
