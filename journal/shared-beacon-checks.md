# Uploads that share a read of the beacon

## Problem

Each strip's PUT was followed by its own GET of the beacon, which shows that the [route still leads to the array's bucket](route-change-to-another-bucket.md).
At the reference load a drive uploads a strip about every 7 ms, so half of its requests were these GETs.

## Options

| Option | GETs per 100 uploads, 7 ms apart | Cost |
|---|---|---|
| One per upload | 100 | |
| **An upload waits up to 20 ms for others, if any is in progress** | 34, in the unit test | Up to 20 ms per upload on a busy drive, and nothing on an idle one |
| One per drive and checkpoint | Not built | A shard commits a checkpoint for about every segment, so this saves little, and it adds a round of messages |

The rule is unchanged: a strip counts only after a GET that started after its PUT had ended. The interval in which a route can change and change
back unnoticed grows by the wait. The gain in CPU time was not measured by itself.
