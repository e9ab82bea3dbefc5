# Three places discarded an error

- **Found by** an independent model reviewer, by reading.
- **Symptom.** A drive's refusal of a root, and a failure to activate or remove a hold, were retried without a log line. A reservation command succeeded whatever
  its shard answered to the request that enforces it.
- **Fix.** The retries log a warning every 10 s, and the command gets Internal Path Error.
- **Not changed.** The access monitor already reports failing uploads of root copies and manifests. A reservation command still waits for its shard without a deadline, as a write does.
- **Test.** `NvmeAccessTest.ReservationCommandFailsIfItsShardDoesNotConfirmIt`.
- **Cost.** None.
