# One piece kept a whole request in memory

**Found by** an independent model tester, as a lead from the code.

**Cause.** The pieces of a large NVMe write, or of an NBD write with a generation, were slices of its buffer. The write buffer
counts a piece after compression, at a quarter of its size or more, and a refused piece not at all. One incompressible piece
retained the whole buffer, so compressible writes could hold up to four times `controller.write_buffer_size`. This follows
from the code; the memory was not measured.

**Fix.** The router copies each piece for a local owner, as it did for plain NBD.

**Cost.** One more copy of writes over 64 KiB; not measured.

**Test.** `ShardRouterTest.APieceDoesNotRetainTheBufferOfItsRequest`.
