# Drive checks that inferred what they could have known

| Problem | Decision | Rejected |
|---|---|---|
| `drive replace` told devices apart by uptimes, views and 16 bits of the log id. | Each format chooses a device id, and the catalog stores it. | An id for devices of earlier formats: one that is down during the upgrade would pass for its own replacement. They keep 0, which is also the catalog's default. |
| A duplicate controller on other catalog drives was reported as a fork. | A token is foreign only if its writer recorded it on 4 drives, and 4 of the reader's drives lack it. | A timeline id in the token: a fork that has not served has its original's timeline, and a controller in standby may know none. |
| A drive with a late live set counted a deleted strip as lost. | `status` counts the strips whose owner still has the segment. | Waiting for two live sets on the drive: `array verify` could end before the count rose. |
| A drive that was stopped for 0.9 s of every second answered within the timeout, so the array was `healthy`. | Each worker samples append latencies every 100 ms, and compares them within the drive group. | Heartbeats miss a slow log device. The batcher's mean decays while a drive is avoided. |
| `force-takeover` silently dropped intact writes after a record that it could not replace. | It needs `--drop-later-writes`. | Not built: flushing them without appending needs a root that lists lost records, and a reader that skips them. |
| Ephemeral disks were recognized by a list of their models. | A blank log is formatted only on a listed durable model, or with `log.allow_unknown_device`. | Refusing existing logs too would stop arrays at the upgrade. |
| A former log device with a small foreign header was repaired as a damaged log. | Nine signatures are refused. The test writes those of LVM, swap and MD RAID. | Refusing any unknown bytes would turn corruption, which heals unaided, into a failed drive. |
