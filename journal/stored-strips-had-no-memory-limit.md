# Strips that waited for a slow local disk had no memory limit

- **Found by** an independent model reviewer, by reading.
- **Symptom.** In a bucket outage, a drive accepted `StoreStrip` requests at any rate, and kept each in memory until its disk took it.
- **Fix.** It refuses them while 512 MiB wait. The controller repairs such a strip later. The limit is separate from that of `WriteStrip`, which hung uploads fill.
- **Test.** `LocalSegmentsTest.DriveRefusesStripsWhile512MiBWaitForItsDisk`.
- **Cost.** None.
