# Old log devices were compared shard by shard

- **Found by** independent model testers of takeover and of restore.
- **Symptom.** Before one shard's comparison refused a reverted drive group, its other shards served old data, acknowledged
  writes, deleted live objects, and uploaded roots that locked the current devices out.
- **Cause.** Each owner compared only its own shard, after its takeover had committed a new root.
- **Fix.** `RestartVerifier` compares every shard of the drive group, and the root copies of the other groups that answer.
  Takeover waits for that verdict between its fence and its first write. Refused devices therefore keep their roots, and every
  controller and every restart reaches the same verdict. A later root copy with unchanged data now counts as evidence too.
- **Cost.** One listing, and one query per shard and drive, after 4 or more drives of a group restart. Not measured.
- **Limit.** If several groups are reverted, and the only one with evidence still lacks a drive, the others start. Their current
  devices are then refused.
- **Rejected.** A "refused" flag in the catalog would lock the current devices out, and could be reverted with drive group 0.
- **Tests.** `OldLogTest`, `old_logs_served_before_refusal.py`, and the three `refused_old_group_*.py`.

Release 0.6 [addresses the remaining case](disk-identity.md).
