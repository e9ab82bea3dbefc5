# A stopped clone blocked deletions

- **Found by** an independent model tester of the detection of clones.
- **Symptom.** A clone was detected and stopped, and one controller then lost the bucket. The bucket grew to 565 MiB for 8 MiB of live data.
- **Cause.** That controller's report of the clone expired only when it read its token, and its peer deletes nothing during such a report.
- **Fix.** The report expires after 30 s in any case.
- **Cost.** If the clone still runs then, the peer must detect it by its own token or by a root copy.
- **Test.** `stopped_clone_blocks_deletions.py`.
