"""A collection step that merges only tombstones deletes all flushed data of its shard.

Trigger: store.collection_step_size is one segment. Two volumes share a shard. The second holds data. The first is
empty, and receives more than 64 x (blocks per step) discards of non-adjacent blocks, as from fstrim. No fault.
Expected: the second volume keeps its data.
--control sends the same discards with the default store.collection_step_size.
"""
# expected-failure: strict
import os
import sys
import time

import store_support
import field

DISCARD_COUNT = 40_000  # A step with strip_size=64KiB ends after 64 x 75 = 4,800 entries.


def count_strip_objects():
    return sum(1 for path in field.BUCKET_DIRECTORY.rglob("*") if path.is_file())


def detect_fault():
    step_settings = [] if "--control" in sys.argv else ["store.collection_step_size=300KiB"]
    field.start_array("store.strip_size=64KiB", "store.flush_age=2s", *step_settings)
    field.run_cli("volume", "create", "trimmed", "ledger", "--size", "1GiB", "--group", "database")
    contents = {"ledger": os.urandom(16 * field.MIB)}
    field.write_data(field.open_volume("ledger"), contents["ledger"], timeout=60)
    field.wait_until_flushed()
    assert not field.find_read_failures(contents)
    print("files in the bucket before the discards:", count_strip_objects())

    ranges = [(2 * index * store_support.BLOCK_SIZE, store_support.BLOCK_SIZE) for index in range(DISCARD_COUNT)]
    store_support.discard_ranges(field.open_volume("trimmed"), ranges)
    field.wait_until_flushed()
    time.sleep(2)
    failures = field.find_read_failures(contents)
    print("files in the bucket after the discards:", count_strip_objects())
    print("read failures:", failures)
    print(field.describe_status())
    return bool(failures)


field.run_main(detect_fault)
