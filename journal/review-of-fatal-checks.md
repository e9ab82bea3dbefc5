# Review of the fatal checks that clients and the API can reach

A model developer reviewed `src/frontend`, `src/admin`, `src/io`, `src/common`, and `src/controller` outside `control_plane`.

| Kind | Lines | Reachable |
|---|---|---|
| `ASSERT_INVARIANT` | 13 | The failed allocation in `Buffer`, through [memory outside the budget](client-memory-outside-the-budget.md) |
| `.at(` | 31 | None ends the process. The admin port catches its handlers' exceptions. |
| `.value()` of an optional or result, and `throw` | 0 | |
| `std::stoi`, `std::stold`, `std::regex_match`, `Json::dump` and `std::thread` | 9 | None |
| Indexes, `front()` and `back()` in `src/admin` and the status code | 91 | Two, below |

The frontends were read whole, which found [one crash](unfinished-command-before-connect.md). 840 admin requests, most with invalid UTF-8,
wrong types or deep nesting, gave no crash and no status 500, while hosts with invalid NQNs were connected.

**Two indexes.** The health checks named drives by the drive group in a shard's status. The peer can report a drive group of an expansion
that this controller does not know yet. Both now check the bound, at no cost. The test is
`HealthTest.ThePeerCanReportADriveGroupThatThisControllerDoesNotKnow`; the fault was not shown on real processes.

**Earlier leads.** A failed thread start, [a piece that retains its request](piece-retained-its-request.md) and
[rising memory](controller-memory-growth.md) are settled. A drive's fragment index is still bounded only by its log's size; the
[attempt to bound it](takeover-of-many-small-records.md) was reverted.

## Second review: the bucket, name look-ups and the code added for 0.5.0

A model developer listed the checks with `git grep`, in `src` without `cli`, `bench` and `local`, which serve no array. It then read the
code that takes in outside data and follows it (`s3`, `bucket`, `restore`, `format`, and most of `segment`, `store`, `admin`, `frontend`, the control
plane and the drive's strip service), and the changes to the nodes since commit 12f246a.

| Kind | Lines | Reachable |
|---|---|---|
| `ASSERT_INVARIANT` | 34 | The sizes of a frame and of a checkpoint |
| `abort`, `terminate`, `on_fatal_error` | 13 | None |
| `.at(` | 72 | The router of a shard, by a catalog's shard id |
| `front()` and `back()` | 223 | None |
| `.value()`, `std::get`, `std::sto*`, JSON `get`, `std::regex`, `gmtime` | 23 | None |
| `throw` | 0 | |

| Bug | Fix | Test, and its result without the fix |
|---|---|---|
| A restore accepted a catalog with a valid checksum and a shard id, count or drive group out of range. Each controller used it as an index or divisor. | `decode_catalog` checks them. | `RestoreRefusesACatalogWithADeletionInAnAbsentShard` (abort), `DecodingRejectsCountsAndIndexesOutOfRange` |
| A restore accepted a manifest above the 8 KiB that an owner asserts at its next checkpoint. | `decode_manifest_state` checks the size. | `DecodingRejectsAStateAboveTheCheckpointLimit` (accepted) |
| Deleting a segment of a drive group that the catalog lacks indexed past the drive links. | It is skipped. Its objects stay until the group is added. | `DeletionSkipsASegmentOfAnAbsentDriveGroup` (segmentation fault) |
| Errors quoted a listed key or continuation token of any length. Nodes exchange errors, and assert that a frame is at most 16 MiB. | A listing with one above 4 KiB fails. | `ListingErrorDoesNotQuoteAnOversizedKeyOrToken` (an error of 17 MiB) |
| Each grant after an unconfirmed revocation listed its volumes again in the recent grants, which the controllers exchange in one frame. By calculation, about 500 such grants of 8,192 volumes exceed it. | A grant replaces the earlier entries of its volumes. | `GrantsAfterUnconfirmedRevocationsDoNotGrowTheCatalog` (growth in each cycle) |

None was shown on real processes. The fixes add no work to reads or writes.

**Not covered.** `grep` cannot count `operator[]` or a dereferenced optional or result, so those were checked only in the code that was read.
In `log`, `io`, `tls`, the drive's log and the data path, only the matching lines and the changes were read. A forger who
computes the checksums can still supply a footer that exhausts memory, counters near their maximum, or a manifest just under 8 KiB
that its volume index then enlarges. These were not tried.

## Third review: indexes, spans, optionals, divisions and allocation sizes

A model developer read every source file and header of `format`, `segment`, `store`, `drive`, `s3`, `frontend` and `admin`, and followed root
copies, errors and API arguments into parts of `log`, `restore` and `controller`. It found [an oversized error](oversized-object-store-error.md).
The store, NBD, NVMe and log device fuzzers ran for up to 13 minutes each, and the drive request fuzzer for 5. They found
[an unaligned position](unaligned-durable-position.md).

| Valid object in the wrong place | Check |
|---|---|
| A strip | Its trailer names the array, drive, shard and segment. A rebuild skips siblings of another size. |
| A chunk | Its checksum includes the origin array and its address. Footers, partitions and pages are also validated on load. |
| A root copy | Its array and shard must match the key. |

**Left, by reading; none was tried.**

- A root copy's epoch and revision are not compared with its key, so a shard's older root that is stored under a later key is taken for valid.
  A key with the highest epoch counter, once `force-takeover` accepts it, leaves no higher epoch.
- A response can have 1 GiB, and a drive runs 64 repairs at once. Many strips that are replaced with such objects can exhaust its memory.
- The forgeries at the end of the second review remain.
