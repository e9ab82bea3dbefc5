# A lifecycle rule for strips left `status` healthy

**Found by:** an independent model tester of administration.

**Symptom:** Only a rule that matched the controllers' empty probes reached `status`. The alert missed a rule with a
size filter, and outlasted a removed rule.

**Cause:** Each directory's gauge held the header of the last PUT, and `status` read only that of the probes.

**Fix:** `status` uses every directory of every node. A node remembers the last key that a rule matched, and reads it
every 30 s until the header or the object is gone.

**Cost:** One GET per 30 s, directory and thread while a rule exists.

**Test:** `tests/reproductions/admin/expiration_rule_is_misreported.py`.

**Failed attempts:** None.
