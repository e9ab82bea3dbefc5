# A deletion relied on an outdated listing of the holds

**Found by** a model reviewer, by reading the code, and the second case by the developer who reproduced the first. Both destroyed a backup.

| Trigger | Cause | Fix |
|---|---|---|
| A released hold returns while listings fail or take over 3 s | The owner then used its previous listing. It skipped the search for a clone's root copies likewise. | No object is deleted without both listings. |
| A backup copy replaces the bucket while a deletion is being retried | The retries continued in the copy, whose holds nobody had listed. | A controller counts each loss of its token before it accepts the bucket. A deletion stops when that count changes or after 3 attempts, and starts again with a listing. |

**Cost.** No strip is deleted from a bucket that refuses listings, [without a stall](deletion-waits-for-a-listing.md). The listing of the holds now follows the
root's upload, beside that of the root copies.

**Failed attempt.** The count alone missed a copy that has the current tokens.

**Tests.** `tests/cluster/test_backup_retention.py`. Its first version could change the route between a request's check of the token and the request,
which [cannot be detected](route-change-to-another-bucket.md). The attempts in flight at that moment still reach the copy:
`test_a_deletion_that_is_rerouted_after_its_token_check_keeps_the_holds_of_the_copy` is expected to fail.
