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
