# A malformed compressed record ended each owner

- **Found by** an independent model reviewer, by reading.
- **Symptom.** A record with valid checksums and invalid part offsets failed an assertion in each controller that replayed it. No source of such a record is known.
- **Fix.** The blocks with invalid offsets count as lost, like those that do not decompress.
- **Rejected.** A check in `decode_record` would treat all fragments as damaged, and lose the record's other blocks.
- **Test.** `MemtableTest.InvalidOffsetsInACompressedRecordLoseOnlyTheirBlocks`.
- **Cost.** Two comparisons per compressed block.
