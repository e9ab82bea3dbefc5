# Blank drives were shown as members while their shards had no owner

- **Found by** an independent model tester of the core.
- **Symptom.** After a power cut in a bucket outage, `status` showed two blank drives as members, so two more losses seemed within
  the budget.
- **Cause.** Only a shard with an owner could clear the flag.
- **Fix.** For a shard without an owner, only the processes that were members in its last owner's report count.
- **Cost.** After a restart of both controllers, no drive is shown as a member until its shards are served.
- **Test.** `OldLogTest.BlankDriveIsNoMemberWhileItsShardsAreOffline`.
