# A client without a grant delayed the admin commands of other hosts

- **Found by** an independent model reviewer, by reading.
- **Symptom.** While a client withheld the data of its admin or Fabrics commands, other hosts had only the 128 KiB that each connection is guaranteed.
  32 concurrent Identify commands took twice as long.
- **Cause.** Such a command was charged to the account of all admin commands before its data was requested.
- **Fix.** A queue requests the data of one such command at a time, and charges it once it has arrived, like the data of a capsule.
- **Rejected.** Requiring the data in the capsule would refuse conforming hosts.
- **Tests.** `NvmeIoTest.FabricsCommandsWithoutTheirDataDelayNoIdentify`, `.DataOfCommandsWithoutAGrantIsRequestedOneAtATime`.
- **Cost.** None for Linux, which sends such data in the capsule.
