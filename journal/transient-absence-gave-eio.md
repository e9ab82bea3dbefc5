# A transient absence of strips gave EIO

Found by the simulator, in 4 seeds of commit e7df621. In each, the bucket had lost objects. An independent model tester of the core then
showed the first cause on real processes, with drives that were still reading their slot tables.

| Seed | Cause | Fix |
|---|---|---|
| 2571 | An error of a local disk counted as "the drive lacks the strip". | A drive now states absence with an empty reply. After an error it counts as silent, and the read waits. |
| 46171, 57011 | One attempt saw 4 strips. Its controller was paused or cut off while copies moved between local disks and the bucket, so the answers were probably of different times. | Reads and the opening of a manifest need 3 such attempts in a row. |
| 60537 | Two local copies were damaged, and a blank duplicate answered for a third drive. | None. To the reader that is a third wiped disk. The error stores nothing, and ends with the duplicate. |

The seeds do not replay on the changed code. `IncompleteBlocks.TwoFalseAbsences*` fail without the second fix.

**Cost.** With absent objects and 3 broken local disks, a read waits for their repair or replacement instead of failing.

**Tests.** `StripReadTest.WaitsForFailingLocalDisksIfTheObjectsAreAbsent` and
`tests/reproductions/store/starting_drives_cause_read_errors.py`.

## A blank duplicate

Seed 60537 cannot be told from a loss. In both runs the bucket lacks 3 strips of a segment, two local copies are gone, the third drive
is down, and a blank process answers under its name. In one run that process is the replacement of a destroyed VM, and in the other the
original returns later. Every message is the same until then. The first run must give EIO, so the second does too.
`BucketDamageTest.ExpectedFailureReadWaitsForADriveThatABlankDuplicateHasReplaced` shows it.

## Every source denies the strip

A node that was rerouted to another bucket no longer takes its 404 for an absence, [as it reads the token afterwards](route-change-to-another-bucket.md).

What remains cannot be told apart. In one run the strips are destroyed. In the other, the bucket hides them but serves the current token
and listings, while 3 or more drives report an intact disk without them. Every response is the same until the objects return, which in the
first run is never. The first must give EIO, because a read that waits forever also hangs its host, so the second does too. It stores nothing.
