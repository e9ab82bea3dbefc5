# A takeover purged deleted volumes

- **Found by** an independent model tester.
- **Symptom.** At 84% fill, a new owner during the pass after a purge caused a second purge. A return to the durable checkpoint purged a
  volume of a half-empty array.
- **Cause.** The bytes that a drop would free were only in the old owner's memory, and discards did not count until a pass.
- **Fix.** An owner derives `SpaceUsage::released_bytes` from its runs and memtables, as an upper bound that includes discards. It is all
  the live bytes while the map or the log is being loaded. No early purge runs until the sizes of the deleted volumes are known.
- **Cost.** Large discards delay an early purge until their pass. Each status reads the volume lists of the runs.
- **Tests.** `ReleasedBytesTest`.
