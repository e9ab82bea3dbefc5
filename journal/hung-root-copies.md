# A controller whose larger root copies hung kept its shards

**Found by** an independent model tester of client histories.

**Symptom.** The link from one controller to the bucket dropped packets over 1,150 bytes. The restore point aged, and the
shards stayed there.

**Cause.** The PUT probe carried its payload only if no upload had succeeded for 400 ms, and was excused while any upload
succeeded. The small root copies of one shard therefore hid the larger ones of another.

**Fix.** Only an upload of at least the payload's 16 KiB stands in for the probe.

**Cost.** A controller that copies roots also uploads 16 KiB, at most once per second.

**Tests.** `SmallUploadsThatSucceedDoNotHideLargerOnesThatHang`, and
`tests/reproductions/history/controller_with_hung_root_copies_keeps_shards.py`.

**The script did not always show the bug,** and as a strict expected failure it failed CI. It needs a shard whose root copies
stay under the limit and keep arriving, but controls neither their size nor their timing. Without that, the probe with the payload
detects the fault. On a loaded machine it showed the bug in 0 of 10 runs. The simulator test selects the hanging requests by key.
