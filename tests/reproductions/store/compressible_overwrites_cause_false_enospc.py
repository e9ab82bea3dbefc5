"""Writes get ENOSPC far below 85% live data, because a busy shard's overwritten blocks still count as live.

Trigger: a volume has incompressible blocks and compressible ones, and receives a write every 0.3 s. Part of the
incompressible blocks is overwritten with compressible data. Another volume then grows to a total of 78% live data.
The collection policy assumes that the overwritten blocks had the shard's mean size, so no pass starts before ENOSPC.

Expected (VOL4, docs/block-map.md): no write fails. With --control the volume starts without compressible blocks.
"""
import json
import os
import sys
import threading
import time

import store_support
import field

DRIVE_CAPACITY = 64 * field.MIB
POOL_CAPACITY = 12 * DRIVE_CAPACITY
BLOCK_SIZE = store_support.BLOCK_SIZE
COMPRESSION_RATIO = 5
RANDOM_DATA = os.urandom(field.MIB)
COMPRESSIBLE_DATA = b"".join(os.urandom(780).ljust(BLOCK_SIZE, b"a") for _ in range(field.MIB // BLOCK_SIZE))


def describe_usage(label):
    live_bytes = field.get_status()["capacity"]["live_bytes"]
    volumes = json.loads(field.run_cli("volume", "list", "--json").stdout)
    stored_bytes = sum(volume["stored_bytes"] for volume in volumes)
    print(f"{label}: status live={live_bytes / POOL_CAPACITY:.1%}, volume list={stored_bytes / POOL_CAPACITY:.1%}")


def write_range(handle, data, offset, pool_fraction, interval=0.0):
    """Returns the number of writes that got ENOSPC."""
    failure_count = 0
    for index in range(int(pool_fraction * POOL_CAPACITY) // field.MIB):
        failure_count += not store_support.try_write(handle, data, offset + index * field.MIB)
        time.sleep(interval)
    return failure_count


def write_periodically(stop_event):
    handle = field.open_volume("ledger")
    while not stop_event.wait(0.3):
        store_support.try_write(handle, RANDOM_DATA[:BLOCK_SIZE], 4000 * field.MIB)


def detect_fault():
    field.start_array(f"drive.data_capacity={DRIVE_CAPACITY}", "store.strip_size=512KiB", "store.flush_age=2s")
    field.run_cli("volume", "create", "ledger", "archive", "--size", "4GiB")
    ledger, archive = field.open_volume("ledger"), field.open_volume("archive")
    compressible_fraction = 0 if "--control" in sys.argv else 0.55
    assert write_range(ledger, RANDOM_DATA, 0, 0.72 - compressible_fraction) == 0
    assert write_range(ledger, COMPRESSIBLE_DATA, 1024 * field.MIB, COMPRESSION_RATIO * compressible_fraction) == 0
    field.wait_until_flushed()
    describe_usage("filled")
    stop_event = threading.Event()
    writer = threading.Thread(target=write_periodically, args=[stop_event], daemon=True)
    writer.start()
    assert write_range(ledger, COMPRESSIBLE_DATA, 0, 0.12) == 0
    time.sleep(5)
    describe_usage("overwritten")
    failure_count = write_range(archive, RANDOM_DATA, 0, 0.16, interval=0.05)
    stop_event.set()
    writer.join()
    field.wait_until_flushed()
    describe_usage("at the end")
    print(f"writes with ENOSPC: {failure_count}")
    return failure_count > 0


field.run_main(detect_fault)
