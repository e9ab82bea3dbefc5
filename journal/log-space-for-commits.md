# Log space for commits

## Problem

With a slow bucket, one bulk writer stalled other volumes' commits for 2.7 s. Two causes follow from the code:

- Backpressure rose between 80% and 97% of the logs, by reports that are up to 100 ms old. With logs of 64 MiB that range holds 30 MB of
  writes, which 300 MB/s cross between two reports.
- A piece was delayed by at most 50 ms, so a bulk writer kept 1.3 MB/s until every write stalled. With one request of up to 256 KiB open it
  counted as sparse, and was limited no sooner than commits.

## Options

| Option | Decision |
|---|---|
| The owner holds bulk pieces | Rejected. An open piece stops its router after 4,096 later ones, commits included. |
| Bulk writes stop at a backpressure of 2/3 | Rejected. The write buffer reaches that in an ordinary overload, in which large writes must not starve. |
| A separate limit from the logs: the space below 85%, per second | Kept. A volume takes a tenth of that space between two reports. |

The limit ends at 120 KB/s, because a router learns of a change only from a result. So each bulk volume still uses the reserve slowly: one
needs about 12 hours for that of 16 GiB logs (computed). More than 10 volumes that all write at their limit can overshoot 85%.
`LogReserveTest` covers an outage in the simulator. The original stall was not reproduced on real processes.
