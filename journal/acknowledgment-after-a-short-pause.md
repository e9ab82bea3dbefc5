# A deposed controller can acknowledge a write after a short pause

**Found by** the project's own documents.

**Symptom.** A controller is paused for under two heartbeat intervals, and a connection reset deposes it meanwhile. It resumes and acknowledges a
write, which its successor keeps.

**Cause.** So short a pause cannot be told from the period of the worker's clock.

**Fixed part.** A request that completes over 10 ms after its arrival needs a [new confirmation of the view](deposed-controller-acknowledged-writes.md).
That covers a pause at any time before the controller learns of the commit. A confirmation that takes over 10 ms, and over twice as long as the
one before it, is repeated. That covers a pause while it is on its way, which the first version wrongly counted as impossible to detect.

What remains is a pause below those limits, and one of under two heartbeat intervals between the last check and the send. Lower limits
would repeat the checks of an ordinary busy worker.

**The rest cannot be closed.** Take the last check that a controller makes before it sends a reply, whatever that check is.

| Run | After that check |
|---|---|
| A | The controller sends the reply. |
| B | The controller is paused and deposed. It resumes, and sends the reply. |

It sees the same in both runs, and must reply in A. In B the write had arrived and committed before the new view, so its client
cannot tell B from a reply that the network delayed.

**Cost.** A reply that is over 10 ms old waits for one more round trip. Not measured by itself.

**Tests.** In `DepositionTest`, `ShortPauseBeforeTheCommitAcknowledgesNothing`, `ShortPauseDuringTheLastCheckAcknowledgesNothing`,
`ExpectedFailurePauseWithinOneRoundTripAcknowledgesNothing` and `ExpectedFailurePauseOfUnder10MillisecondsAcknowledgesNothing`.
