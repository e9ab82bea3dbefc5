# An outage of the catalog left no stall event

- **Found by** an independent model tester, who stopped 3 drives of drive group 0 and restarted both controllers.
- **Cause.** Only a serving controller reported events, because one that is cut off sees every other node as failed.
- **Fix.** While neither serves, a controller that reaches its peer, or most drives of the catalog, reports the stall. It waits 10 s, as
  every start begins in that state. The event is stored once the catalog is back, unless that controller restarts first.
- **Cost.** None.
- **Test.** `EventDetectorTest.OutageOfTheCatalogIsAStallUnlessThisControllerIsCutOff`.
