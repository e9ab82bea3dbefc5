# An owner deleted its shard's last root copy

**Found by** the simulator: seed 7661 of `a12dce6`.

**Symptom.** The bucket lost a shard's newest root copy. When the array was destroyed 1.5 s later, the shard had no root
copy at all, and the restore refused.

**Cause.** One second after an upload, the owner deletes the older copies. It did so even if its listing lacked the new one.

**Fix.** It then deletes nothing, and has the absent copy uploaded again.

**Cost.** One listing per second while the copy is absent. Not measured.

**Test.** `OlderRootCopyIsKeptWhileTheNewestIsAbsent`, which fails without the fix.
