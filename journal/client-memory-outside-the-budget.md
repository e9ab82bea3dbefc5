# Clients could hold memory outside the budget

**Found by** a model [review of the ports' limits](review-of-fatal-checks.md). The sizes are calculated, and a worker takes 16,384
connections.

| Cause | Per connection | Fix | Test |
|---|---|---|---|
| Unsent NBD replies lost their charge when the connection changed its phase or worker | 32 MiB | The next phase takes the charge, or closes if the budget is exhausted. A change of worker waits for the output. | `UnsentListingsStayChargedAfterTheNegotiation` |
| NVMe commands that wait for memory keep their in-capsule data | 2 MiB | A connection that takes its worker's total above 1 GiB is closed. | `TheCapsuleDataOfWaitingCommandsIsBoundedPerWorker` |
| A discovery connection kept its first catalog | One catalog | It follows the current one. | `ADiscoveryConnectionRetainsNoOldCatalog` |

**Cost.** If writes stall while over 512 queues of one worker are full of 16 KiB writes, some hosts have to reconnect. Pausing their input
would stop reads, and the data of commands that already have memory.
