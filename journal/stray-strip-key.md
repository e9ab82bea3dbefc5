# A stray object key ended both controllers

Found by an independent model tester of the storage engine.

**Symptom.** One object under `strips/` whose segment id named a drive group that the array lacks crashed each owner of its shard,
again after every restart.

**Cause.** The orphan sweep accepted any key that parsed, and its deletion indexed the drive links beyond their end.

**Fix.** A listing ignores a key whose segment belongs to another drive group than its drive, and leaves the object alone. Reading
the other uses of listed keys and object contents, and every fatal check, found two more cases. A read of a segment on an unknown
drive group, to which a root copy or a footer could refer, now fails. A response that is relayed for the other controller and
exceeds the 16 MiB of a message gives an error instead of a failed assertion.

**Cost.** None measured.

**Tests.** `SegmentWrite.SegmentOfAnUnknownDriveGroupIsNeitherListedNorRead` and
`tests/reproductions/store/stray_strip_key_crashes_controllers.py`. The relay's limit has no test.
