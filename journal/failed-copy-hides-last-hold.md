# A later copy without a hold hides the last verified hold, and a restore returns older data

- Script: failed_copy_hides_last_hold.py. rclone filters stand in for the busy shard's vanishing root copies.
- Trigger: a copy runs while no hold is active, as the documented script does in a night when `array hold` fails.
- Result: `array restore` exits 0, without a warning, with night 1 as "the newest restore point". Night 2's hold still
  verifies, and was restored by the same command before that copy. The printed time is true.
- Cause: `ArraySummary::find_recent_hold` drops a hold that the newest catalog copy no longer lists, although its roots
  are later than the shard's root copy. From the code only: it also considers one hold, even if that lacks the shard.
- Found by an independent model tester of restore. Open: no fix has been tried. The script is an expected failure.
