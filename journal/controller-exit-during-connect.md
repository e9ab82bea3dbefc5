# A controller that exited during an NVMe Connect cost Linux that path for 60 s

**Found by** a model developer, as the remainder of [an earlier fix](unanswered-nvme-connect.md).

**Cause.** Linux ignores the end of a connection while it awaits the completion of Connect. During an outage each Connect waited for up
to 15 s for the catalog, so a reconnecting host was nearly always in that state.

**Fix.** Partial. The connection waits for the catalog before the initialization response, where Linux notices a close at once. After
8 s, which is below Linux's timeout of 10 s, it continues, and the Connect gets Controller Busy at once.

**Cost.** One more catalog read per queue that connects.

**What remains.** An exit within the round trips of the Connect itself, or after an outage that began in between. An exited process
cannot send the completion.

**Tests.** `NvmeIoTest.AConnectionWaitsForTheCatalogBeforeItsConnectCommand`. The expected failure
`tests/reproductions/clients/linux_connect_outlasts_controller.py` shows the rest, and its control that Linux notices the earlier close.
