# A burst on the admin port closed clients that had sent their token

- **Found by** an independent model reviewer, by reading.
- **Symptom.** With over 64 new connections, one that was not authenticated after 1 s was closed, also if the node was slow to check its token. No release had this.
- **Cause.** The eviction of [slow clients](slow-admin-clients.md) counted the age of a connection.
- **Fix.** It counts only the time in which the node waited for that client, and starts at 2 s, the timeout of one read. The limit is 128 connections, so slow clients
  are evicted at the same rate.
- **Test.** `ConnectionTableTest.EvictsTheConnectionThatWaitsForItsClientAndNotAnOlderOneThatWaitsForTheNode`.
- **Cost.** Up to 64 more threads in a burst. Behind 128 slow clients, a request can wait 2 s instead of 1 s.
