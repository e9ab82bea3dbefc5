# Slow reads for sector writes held a flush

- **Found by** an independent model tester of the core.
- **Symptom.** While old blocks came from a bucket at 100 ms, one volume's 9,000 sector writes stalled the other volumes of its drive group
  for 16 to 21 s.
- **Cause.** Flush reads the rest of each partly written block, and its 2 s limit applied only after a failed read. Slow reads that
  succeeded held one flush, and so the tail of the shared logs.
- **Fix.** The limit always applies. The remaining blocks are stored incomplete.
- **Cost.** Until a collection pass completes such a block, it keeps two versions live and takes two reads.
- **Test.** `IncompleteBlocks.AreFlushedWhileTheirOlderContentsAreSlowToRead`.
