# A late reply of a replaced member counted as a holder

- **Found by** an independent model tester, by reading, and then on real processes.
- **Symptom.** While a spare replaced a running drive, a write was acknowledged with 3 holders. The loss of the owner and 2 drives then lost it.
- **Cause.** `RecordQueue::set_member` forgot what the member held, but a reply in flight set its bit again, after the flush had been requested.
  Epoch confirmations had the same gap, as did `RootWriter::confirm_members`. The Spin model dropped the request in flight at a replacement.
- **Fix.** The queue stores the first batch number of each member, and `AppendBatcher` ignores the answers to earlier batches. `set_member` seals the open batch:
  its later requests would otherwise be ignored too, and never resent. Each root is also checked for the order of its sequences. A violation ends the epoch
  instead of the process, and fails a simulator run.
- **Tests.** The mutation test and the Spin rule `IgnoreRepliesOfFormerMembers`, and `RootOrderTest`.
- **Cost.** One comparison per run of records in a reply.
- **What failed.** The first schedule passed without the rule, because the record was flushed before the failure. It now denies the uploads.
