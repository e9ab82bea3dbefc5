# A clone of a running array was accepted, and deleted again after a takeover

- **Found by** the project's own documents.
- **Symptom.** A clone with the same addresses, a clock that was ahead or another endpoint name did not wait for the next change
  of the catalog, and deleted live objects. An accepted clone also resumed deletion after a takeover of its own.
- **Cause.** Only root copies showed the other array. They change every 30 s in an idle array, and after a takeover look like a
  predecessor's.
- **Fix.** The catalog's drives store the serial number of each bucket token. After a restart of all drives, if the bucket has a
  token that is over 3 s later, the controllers write no token and give no verdict until the tokens have stopped changing for 3 s.
  A running controller whose token is replaced twice by a later one stops deletions, on its peer too, until 30 s after the last.
- **Cost.** One synced superblock write per second on each drive of drive group 0, also when idle. The first cold start after the
  upgrade, and one on old log devices, takes 3 s longer. Heartbeats have two more flags.
- **Failed attempt.** Watching the tokens at every cold start. Every node reported failing bucket requests meanwhile,
  `ElectionAfterPowerCutTest` missed its 10 s, and `PowerCutDuringABucketOutageWaitsForTheBucket` its 4 s.
- **Follow-up.** A tester showed that the tokens of an old clone which lacked a drive kept the original offline. The wait now ends after 35 s,
  by when a serving array has changed its catalog (`incomplete_clone_blocks_original.py`).
- **Follow-up.** Token uploads that took over 1 s outlasted the watch, which [now depends on their time](slow-tokens-admitted-a-clone.md).
  A clone whose original has an upload in flight for the whole watch reads the same devices and tokens as an array that lost power
  before its drives stored the last token, and that array must start. So any finite watch admits some clone.
- **Failed attempt.** A watch of 12 s. The reproduction passed, but 5 of simulator seeds 1 to 300 failed, among them 117, 132, 187 and 263:
  restarts without a clone also reach the watch, and missed their 10 s.
- **Open.** A clone with the same addresses that starts before the next token, about 2 s after the copy, which needs the first failed attempt. If each array
  runs only one controller, with different indexes, only root copies show the other.
- **Tests.** In `OldLogTest`, `CloneOfARunningArrayIsRefusedByItsTokens`, `CloneDeletesNoStripOfTheResumedArrayAfterATakeover` and
  `ExpectedFailureCloneThatStartsBeforeTheNextTokensIsRefused`.
