# A long stall closed a new NBD writer

**Found by** an independent model tester, in the fix of [a delayed first write](delayed-first-nbd-write.md). A new connection queued 64 MiB of writes
while 12 drives were down for 135 s. When they returned, the controller closed it. 0.6 completed the writes.

**Cause.** The probes of a paused connection and the liveness proof share the first bytes of the next reply. The former had sent all 7 after 127 s.

**Fix.** Until a connection that replaces a writer has written, those probes leave 3 bytes for proofs.

**Cost.** Such a connection gets 4 probes in 15 s, not 7 in 127 s. If its client then closes behind a full socket, it holds its memory until the next proof or reply.

**Test.** `NbdTransmissionTest.FirstWriteReplacesThePreviousWriterAfterALongPauseOfItsInput`.
