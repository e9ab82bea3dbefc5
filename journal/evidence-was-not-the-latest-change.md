# The stored evidence was not the drive group's latest change

- **Found by** an independent model tester of the core, as a lead.
- **Symptom.** A drive group was accepted on old log devices, although they lacked a write from several seconds before the power cut.
- **Cause.** Of the shards that changed within one second, the last in iteration order gave the sample, which could predate the copies.
- **Fix.** Each log records the time of its last commit, and the latest one gives the sample.
- **Cost.** One read of the clock per committed record. Not measured.
- **Test.** `OldLogTest.StoredEvidenceIsTheLatestChangeOfAnyShard`, `old_catalog_is_accepted_without_force.py`.
