# One waiting read stopped every read of its shard

- **Found by** an independent model tester.
- **Symptom.** After 262,143 further reads, none completed. By reading, 1 MiB of waiting reads also held back every large read.
- **Cause.** Answered reads left the router's queue only from its front, and waiting ones kept their charge.
- **Fix.** Every 500 ms the router moves the reads that were already open the last time to a map, and releases the charges of up to 512.
- **Test.** `WaitingReadTest`.
- **Cost.** One timer per shard while reads are open.
- **Limit.** Reads cannot be cancelled at the owner, and each waiting one asks the drives every 200 ms, so their number must be bounded. Beyond 512 and a further 1 MiB,
  they again delay volumes of the shard that have 16 KiB or more of reads open.
