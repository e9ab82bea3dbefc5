# A survey of bucket tokens could index a removed drive group

- **Found by** a review of the code. It has been reproduced only in the simulator.
- **Cause.** `BucketVerifier::is_view_decided` reads the reports of the drives that were connected when the survey began.
  `DriveWatcher::set_drive_group_count` can remove their drive group while the survey waits for replies.
- **Fix.** It skips the reports of such drives.
- **Cost.** None.
- **Test.** `TopologyTest.SurveyOfBucketTokensOutlivesAnAppendedDriveGroup`, which crashes without the fix.
