# One volume's unsent replies stalled another volume

**Found by** an independent model tester of the client protocols. While fio read one volume over a slow link, another
volume's reads took 6 s.

**Cause.** A queued reply was charged to an account that all volumes shared. Its volume then seemed to hold nothing, and took
the whole budget and the reserve.

**Fix.** Queued replies stay charged to their volumes, and are released in the order in which they are sent.

**Cost.** One volume can queue half as many replies on a worker. The effect on throughput is not measured.

**Tests.** `ConnectionPoolTest.UnsentRepliesCountAgainstTheirOwnVolume`, and
`tests/reproductions/clients/unsent_replies_stall_other_volume.py`.
