# Idle NVMe queues held a worker's memory for good

**Found by** an independent model tester of the client protocols. 128 queues each announced a write of 124 KiB to 30 volumes and sent no
data. Another volume's write then hung.

**Cause.** The check for idle clients compared each volume's charge with the 128 KiB that a connection may always hold.

**Fix.** It compares the connection's sum.

**Cost.** None.

**Test.** `NvmeIoTest.IdleQueuesThatSpreadTheirMemoryOverVolumesAreDisconnected`.
