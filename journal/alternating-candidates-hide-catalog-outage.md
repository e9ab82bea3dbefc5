# Alternating candidates hide the catalog's outage

- **Found by** an independent model tester of failover.
- **Symptom.** After a power cut one drive stayed down, and controller 0 could not reach another. `status` advised only waiting, in 20 of 20 samples,
  and `force-takeover` was refused in 12 of 13 attempts.
- **Cause.** The controllers alternate as candidates, every 2 s. Each clears its catalog problem when its peer is active, because the peer may change
  the logs. Its next attempt reported nothing until it timed out, so for most of the time neither had a problem.
- **Fix.** A candidate reports the outage that its running attempt's own fence replies show. It must have fenced exactly the drive processes that
  respond now, and an earlier attempt must have timed out with the same ones. The election is unchanged.
- **Rejected, not built.** Keeping the old problem would advise force on outdated evidence: drives report only promises, so a standby controller cannot
  tell its peer's failed attempt from a successful one.
- **Cost.** None known. Without the peer link, only the current candidate gives the advice. The command waits up to 6 s for it.
- **Tests.** `AlternatingCandidatesTest` and `alternating_candidates_refuse_forced_takeover.py`.
