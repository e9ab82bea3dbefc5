# Keys that change in a versioned bucket

## Problem

A controller overwrote its probe each second and its beacon every 2 s, and each deletion probe added a delete marker. A bucket that limits
a key's versions refuses them within hours. Without a new beacon no restarted node is verified, so flush stops.

## Options for the beacon

| Option | Decision |
|---|---|
| Write it less often | Rejected. It bounds how long a rerouted node changes a copy, and the limit would still come. |
| A new key for each beacon, found by listing | Rejected. 16 nodes would list twice every 2 s, at ten times the price of a GET, and a denial of LIST would stop verification at once. |
| A key from the time | Rejected. Readers would need agreeing clocks, and a stopped array has no current key. |
| A pointer object | Rejected. The pointer gains versions too, only more slowly. |
| Generations of 512 beacons | Kept. One GET in the steady state, and a listing every 17 minutes or when a controller starts. |

The generation follows from a write index in the beacon, so a change of key is no separate step that a crash could interrupt. The controller
names the generation to start from. With a starting point per drive, nodes at one bucket could see different beacons after the loss of a key.

The cost: without LIST, no new generation starts and a restarted controller is not verified. Verified nodes continue.

Probes are read only by their writer, so they take a new suffix after 512 changes. The dashboard's history has a key for each hour.

## Test

The simulated test first ran for 55 idle minutes, through three generations, and passed. That took two minutes on a busy machine, so it now advances the write index in the bucket.
