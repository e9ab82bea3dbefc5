# A read of a collected segment never ended

Found by an independent model tester of the storage engine.

**Symptom.** With a drive group down, a read whose segment was collected meanwhile got no reply, while a new read succeeded.

**Cause.** The strip read waited for the silent drives without limit, so its caller never saw the new map.

**Fix.** A client's strip read gives up after 8 attempts, and the store starts again from the current write buffer and map.

**Cost.** One epoch check for each such round. Not measured.

**Tests.** `IncompleteBlocks.ReadOfAnUnreachableSegmentEndsOnceTheMapOmitsIt` and
`tests/reproductions/store/read_of_collected_segment_hangs.py`.
