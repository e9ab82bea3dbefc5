# A command reported a failure, and its change applied later

**Found by** an independent model tester, as the rest of [an earlier fix](failed-catalog-change-applied-late.md). A proxy withheld a grant and closed the
command's connection. The command failed, `host list` showed no grant, and the request then applied.

**Cause.** Only a conflicting change, or the periodic advance of the catalog version, expired a request.

**Fix.** If a change was sent and the reply is not the array's, the command sends `POST /v1/requests/expire` before it fails, and says whether that worked.
Repeating the change instead would repeat a rollback.

**Cost.** Such a failure takes up to 13 s longer, and concurrent requests get one 412.

**Test.** `test_a_change_without_a_reply_does_not_apply_after_its_command_has_failed`.

**What remains.** A command that is killed or reaches no controller can send nothing, and 0.6 lacks the route.
