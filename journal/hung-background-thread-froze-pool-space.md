# A hung background thread stopped the updates of the pool space

- **Found by** an independent model tester, as a lead.
- **Symptom.** On a controller without a peer, writes stalled once the write buffer was full, although the logs had room.
- **Cause.** The updates, which also detect a stalled flush, paused while any thread was silent. Only a silent worker accumulates
  them.
- **Fix.** They pause only for a silent worker.
- **Cost.** None.
- **Test.** `OverloadTest.OnlyControllerWithAHungBackgroundThreadWritesBeyondItsWriteBuffer`.
