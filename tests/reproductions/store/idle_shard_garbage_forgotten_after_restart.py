"""After controller restarts, an idle shard never collects its garbage, and other volumes' writes stall below 85% live.

Trigger: one volume fills most of the pool, a fifth of its blocks is discarded, and it becomes idle. Its controller is
restarted, as in a rolling restart. A volume of another shard is then written and overwritten.
Expected (docs/block-map.md): the idle shard's garbage exceeds its allowance and is collected, so the pool stays below
98% used and the writes proceed.
--control leaves out the restarts.
"""
import json
import os
import sys
import time

import store_support
import field

DRIVE_CAPACITY = 64 * field.MIB
POOL_CAPACITY = 12 * DRIVE_CAPACITY
BLOCK_SIZE = store_support.BLOCK_SIZE
WRITE_TIMEOUT = 60


def describe_pool(label, shard):
    status = field.get_status()
    capacity = status["capacity"]
    usage = status["shards"][shard]
    print(
        f"{label}: pool used={capacity['used_bytes'] / POOL_CAPACITY:.1%} "
        f"live={capacity['live_bytes'] / POOL_CAPACITY:.1%}"
        f"; idle shard garbage={(usage['stored_bytes'] - usage['live_bytes']) / POOL_CAPACITY:.1%}"
        f"; health={status['health']}"
    )


def write_and_thin(handle, first_mib, end_mib):
    data = os.urandom(field.MIB)
    for index in range(first_mib, end_mib):
        field.write_data(handle, data, index * field.MIB, timeout=60)
    field.wait_until_flushed()
    offsets = range(first_mib * field.MIB, end_mib * field.MIB, 32 * BLOCK_SIZE)
    store_support.discard_ranges(handle, [(offset, 7 * BLOCK_SIZE) for offset in offsets])
    field.wait_until_flushed()


def detect_fault():
    field.start_array(f"drive.data_capacity={DRIVE_CAPACITY}", "store.flush_age=1s")
    field.run_cli("volume", "create", "archive", "ledger", "--size", "1GiB")
    archive = next(
        volume for volume in json.loads(field.run_cli("volume", "list", "--json").stdout) if volume["name"] == "archive"
    )
    handle = field.open_volume("archive")
    write_and_thin(handle, 0, 448)
    write_and_thin(handle, 448, 544)
    describe_pool("filled", archive["shard"])

    for _ in range(0 if "--control" in sys.argv else 2):
        field.run_cli("cluster", "stop-node", archive["owner"])
        time.sleep(5)
        field.run_cli("cluster", "start-node", archive["owner"])
        field.run_cli("status", "--wait-until-redundant", "60s")
        time.sleep(4)
        describe_pool("restarted", archive["shard"])

    handle = field.open_volume("ledger")
    data = os.urandom(field.MIB)
    start_time = time.monotonic()
    written_mib = 0
    try:
        while written_mib < 6 * 80:
            remaining_time = start_time + WRITE_TIMEOUT - time.monotonic()
            field.write_data(handle, data, written_mib % 80 * field.MIB, timeout=remaining_time)
            written_mib += 1
    except TimeoutError:
        pass
    print(f"wrote {written_mib} of {6 * 80} MiB over the same 80 MiB in {time.monotonic() - start_time:.1f} s")
    describe_pool("at the end", archive["shard"])
    print(field.describe_status())
    return written_mib < 6 * 80


field.run_main(detect_fault)
