# Forwarded pieces of a closed NBD connection overwrote newer data

- Found by: an independent model tester of the clients.
- Symptom: a plain NBD client wrote through the controller that does not own the volume, which was paused for 0.3 s. The client closed, and wrote
  newer data through the owner. 64 to 768 KiB of it reverted, in 3 of 40 trials, and in 22 of 40 with a network thread.
- Cause: pieces in the output queue of the link between the controllers were sent after the pause, and admitted before their cancellation arrived.
- Fix: the owner numbers the mutations from its own controller, and reports the count in each result. A forwarded piece without a generation carries
  the count that its router knew when it saw the socket open. If its volume has had a later local mutation, the piece waits in a
  `ConfirmationQueue` until the router has queried the socket again, and confirms or cancels it. Overlapping mutations wait behind it. The rule uses
  no timeout, so it also covers a slow link between the controllers.
- Cost: new fields in protocol 7. While a volume is also written through its owner, a forwarded plain NBD write can take one more round trip between
  the controllers. A write that overlaps it waits as long, which is up to `array.failure_timeout` if the other controller stops then.
  `tests/reproductions/clients/write_waits_for_paused_controller.py --long-pause` measured 9.5 s with a timeout of 10 s.
- Tests: `tests/reproductions/clients/started_pieces_outlast_pause_and_close.py`, `ConfirmationQueueTest`, and
  `ShardRouterTest.ConfirmsAPieceOfAClosedConnectionOnlyAfterADisconnectRequest`.
  The mutation schedule of `RejectEndedSession` now reads through the owner instead of writing, because this rule would hide its missing check.

## A retry for a new owner was not confirmed

- Found by: a model reviewer of the fix, by reading. Shown only in a unit test.
- Cause: the count starts again with each epoch. If the shard got a new epoch after the client's newer write, and the paused router read that
  announcement before the close, its retry passed the queue.
- Fix: the router queries the socket whenever it sends such a piece. After a close, the piece needs a confirmation at either controller.
- Cost: one more query of the `CloseMonitor` per piece. Not measured.
- Test: `ShardRouterTest.ANewOwnerHoldsARetryWhoseConnectionHasAnUndeliveredClose`.
