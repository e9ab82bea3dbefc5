# Requests followed a changed route into another bucket

**Found in** the project's own documents, which listed it as a limit.

**Symptom.** For up to 4 s after DNS or a proxy sent a running node to a backup copy, the node deleted the copy's strips
and root copies. Its uploads there counted, so logs were trimmed while the array's bucket lacked the strips.

**Cause.** A node stayed verified from one round of the tokens to the next.

**Fix.** Controllers announce the serial number of each token. A node reads the token before each PUT and DELETE, and after
each PUT, listing and 404, and fails the request if it is older. A change of DNS affects only new connections, so the read
could use an old connection and the change a new one. Each connection therefore also reads the token before its first change.
Serial numbers follow the clock, so that a copy from before the bucket was emptied does not have a higher one.

**Cost.** One GET and its latency per strip under load, two per other upload, and one per batch of deletions or page of a listing. Flush stops while GET is
denied to every node, and for up to 2 s after the bucket has lost its tokens.

**Tests.** `ReroutedNodesChangeNoBackupAndFlushNothingIntoIt`, `NewConnectionChangesNothingUnlessItPassesTheRouteCheck`,
`test_no_strip_is_uploaded_after_the_route_changes_to_another_bucket`.

**Failed attempt.** The first version announced a token when its PUT succeeded. An independent model tester rerouted a controller just
before that PUT: the copy then passed the check, and the array's bucket failed it. The drives now read each token before it is announced,
which costs 15 more GETs per second (`TokenThatWentToABackupIsNotAnnounced`). The controller's own requests pass until they have.

## Speed

MiB written in 10 s by one client to a local array with a log of 64 MiB, on 3 CPUs of a loaded machine, in three alternated runs:

| Bucket latency | No check | Two reads per strip | One read per strip (chosen) |
|---|---|---|---|
| 20 ms + 10 ms jitter, 100 MB/s, as in the reference benchmark | 2,116 to 2,255 | 2,020 to 2,129 | 1,975 to 2,082 |
| 300 ms | 1,744 to 1,879 | 486 to 504 | 576 to 601 |

The build without a check also lacks other fixes. It wrote 687 and 710 at 600 ms, so the remaining cost is about that of the added round trip.
The reference benchmark was not run. Reading the token during the upload would remove it, and was rejected: a proxy that buffers the
strip chooses its route after that read, and the log would be trimmed on it.

A later review found no check that waits for another. The drives made 1.2 to 1.3 GETs per PUT. MiB/s of 1 MiB writes to one volume of a `dev`
array, over 20 s:

| Bucket latency | Release 0.2.0 | Version 0.4 without the check, one run | Version 0.4, three runs |
|---|---|---|---|
| 150 ms | 353, in one run | | 119 to 127 |
| 300 ms | 216 to 218 | 202 | 63 to 69 |
| 600 ms | 66 to 69 | 62 | |

At 300 ms the check costs as much as a doubled latency. At 150 ms it costs more than that, which is unexplained.

## What cannot be told apart

| Run 1 | Run 2 | Why it matters |
|---|---|---|
| The bucket is rolled back to last night's copy. | Every node is rerouted to that copy. | Every response is the same. Run 1 must be repaired online and its orphans deleted, so run 2 changes the copy, [except for its holds](holds-unknown-to-the-owner.md). Only credentials that cannot write to the copy prevent that. |
| A proxy forwards a GET of the token and then a DELETE. | It switches to a copy between the two. | The node has seen the same responses when it sends the DELETE. S3 has no request that is conditional on another key. |

A replica that has received the current token passes too, until the next round. In one run a node reaches the bucket. In the other it reaches a
replica that receives each new token before the node reads it. Every response is the same, however often the token is renewed, so a token per
request would shorten the lag that passes, at one PUT per request, and not remove it.

**Tests.** `BucketDamageTest.ExpectedFailure*` show both cases.

## Failed attempt: keep the copy's restore point until a command

After a detected rollback, the leader deleted none of the manifests that it then listed. The shards keep the segments of every listed manifest, so all other
collection continued.

| | Without | With |
|---|---|---|
| Strips deleted from the copy, in `SharedBucketTest.ExpectedFailureArrayDeletesNoStrip*` | 14 | 0 |
| Simulator seeds 1 to 500 | | 290 and 487 fail `clean storage`, and pass without |

It was not kept:

- A rollback is then no longer repaired unaided. The bucket keeps up to one more image of the array until an operator deletes the manifest.
- The list was in the leader's memory, so the next leader deleted the manifests. Storing it takes a catalog update after the detection, which a failover can
  precede. Nodes that are restarted at the copy detect nothing.
- By the code, a beacon whose upload timed out and lands late also counts as a rollback, so an ordinary outage could need the operator.

The holds of a copy are kept in any case, and the documented backups consist of holds.
