# The upload of a backlog waited 5 s for a drive that it did not need

- **Found by** the simulator, in seed 113, after another change had shifted its schedule.
- **Symptom.** With one drive paused, and the large packets of another lost, writes stalled for over 10 s after a bucket fault had ended.
- **Cause.** The controller rebuilds the paused drive's strips from exactly as many others as it needs. The second drive answered the query, so it was chosen,
  and each such read took its whole timeout. The logs stayed full meanwhile.
- **Fix.** Further drives are read once a read has taken twice as long as the completed ones, plus 100 ms.
- **Test.** `LocalSegmentsTest.RebuildForAnUploadDoesNotWaitForADriveThatDeliversNoStrip`.
- **Cost.** At most 2 more strip reads per rebuild, while a drive is late.
