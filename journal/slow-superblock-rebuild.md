# A drive without superblocks started slowly

- **Found by** the simulator: seed 23438.
- **Symptom.** After a power cut, a drive group waited over 10 s for a drive whose log device was damaged and slow.
- **Cause.** The rebuild of the superblock read both copies of all 257 shard regions one after another.
- **Fix.** It reads 64 regions at a time.
- **Cost.** None measured.
- **Test.** `LogRecoveryTest.SuperblockIsRebuiltPromptlyOnASlowDevice`, which took 530 device latencies without the fix.
