# A closed connection's large write kept applying under a limit

**Found by** an independent model tester of the client protocols. After the close, a started NVMe write, or an NBD write with a
generation, ran for 15 s. It overwrote another client's later write, and held its own client's retry.

**Cause.** The router stopped only the started writes of plain NBD connections.

**Fix.** No piece of a closed connection starts.

**Cost.** Such a write of over 64 KiB stays applied in part, as after a controller failure.

**Test.** `ShardRouterTest.CancelsAllRequestsOfTheConnectionAndNoOther`, which replaces a test that required the write to finish.
