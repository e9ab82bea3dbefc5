"""Scrub follows the new strips of one busy shard for ever, and never verifies the strips of the other shards.

Trigger: one volume is written steadily, so that its shard gains strips faster than the scrub rate, which is the strip
count over drive.scrub_interval. One object of an idle volume is then damaged for each drive.
Expected (docs/storage.md): scrub verifies every strip once per drive.scrub_interval, so all objects are repaired.
--control leaves out the writes.
"""
import os
import sys
import time

import store_support
import field

SCRUB_INTERVAL = 20


def detect_fault():
    field.start_array(f"drive.scrub_interval={SCRUB_INTERVAL}s", "store.flush_age=50ms")
    field.run_cli("volume", "create", "archive", "ledger", "--size", "1GiB")
    handle = field.open_volume("archive")
    for index in range(5):
        field.write_data(handle, os.urandom(16 * field.MIB), index * 16 * field.MIB, timeout=60)
    field.wait_until_flushed()
    # Each damaged object is of another segment.
    paths = []
    for drive_index in range(len(field.DRIVES)):
        used_segments = {path.name.split("+")[-1] for path in paths}
        candidates = [
            path
            for path in store_support.list_strip_objects(drive_index)
            if path.name.split("+")[-1] not in used_segments
        ]
        paths += [max(candidates, key=lambda path: path.stat().st_size)] if candidates else []

    writers = [] if "--control" in sys.argv else [field.VolumeWriter("ledger", 0)]
    time.sleep(1.5 * SCRUB_INTERVAL)
    damage = os.urandom(64)
    for path in paths:
        with open(path, "r+b") as file:
            file.write(damage)

    def count_damaged_objects():
        return sum(path.exists() and path.read_bytes().startswith(damage) for path in paths)

    start_time = time.monotonic()
    store_support.wait_until(lambda: count_damaged_objects() == 0, timeout=4 * SCRUB_INTERVAL, interval=1)
    damaged_count = count_damaged_objects()
    print(
        f"{damaged_count} of {len(paths)} objects are still damaged after "
        f"{(time.monotonic() - start_time) / SCRUB_INTERVAL:.1f} scrub intervals;",
        field.describe_status(),
    )
    field.stop_writers(writers)
    return damaged_count > 0


field.run_main(detect_fault)
