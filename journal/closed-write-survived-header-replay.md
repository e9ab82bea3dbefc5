# A closed connection's write overwrote a later one after a takeover

**Found by** an independent model tester of the client protocols.

**Symptom.** A forwarded NBD write waited for the new owner's replay of the log headers. Its client closed the connection, and wrote
the block through the other controller. That write was acknowledged, and the block then held the earlier one.

**Cause.** A cancellation searched only the admission queue, and not the deferred retries. Only pieces of the same controller waited
behind a deferred piece that they overlapped. The router also sent no cancellation for a piece younger than 50 ms.

**Fix.** A cancellation marks a deferred retry, and is sent for every open mutation. Overlapping pieces of either controller wait
behind a deferred one, so the order holds even if the close arrives late.

**Cost.** Such a write through the other controller waits for the replay too. One small message per open mutation at a close.

**Test.** `ClosedConnectionTest.ARetryThatAwaitsTheHeaderReplayDoesNotOverwriteALaterWrite`.
