"""A full array keeps refusing writes although discards have brought its live data below 85%.

Trigger: one volume fills the array. A first series of discards leaves 85.2% live, and a second one, of 0.9% of the
volume, leaves 84.4%. No collection pass counts the second series, and no write is accepted that could start one.
Expected (docs/operations.md, "The array is full"): writes are accepted again.
--control sends both series together.
"""
import json
import os
import sys

import store_support
import field

DRIVE_CAPACITY = 32 * field.MIB
POOL_CAPACITY = 12 * DRIVE_CAPACITY
BLOCK_SIZE = store_support.BLOCK_SIZE


def describe_usage(label):
    live_bytes = field.get_status()["capacity"]["live_bytes"]
    volume_bytes = json.loads(field.run_cli("volume", "list", "--json").stdout)[0]["stored_bytes"]
    print(
        f"{label}: status live={live_bytes / POOL_CAPACITY:.2%}, volume list STORED={volume_bytes / POOL_CAPACITY:.2%}"
    )


def detect_fault():
    field.start_array(f"drive.data_capacity={DRIVE_CAPACITY}", "store.strip_size=128KiB")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle = field.open_volume("ledger")
    data, offset = os.urandom(field.MIB), 0
    while offset < 0.87 * POOL_CAPACITY and store_support.try_write(handle, data, offset):
        offset += field.MIB
    field.wait_until_flushed()
    describe_usage("filled")

    # A block takes about 4,139 bytes with its encryption, checksum and map entry.
    first_end, second_end = (int(fraction * POOL_CAPACITY / 4139) * BLOCK_SIZE for fraction in (0.852, 0.844))
    if "--control" in sys.argv:
        first_end = second_end
    store_support.discard_ranges(handle, [(first_end, POOL_CAPACITY - first_end)])
    field.wait_until_flushed()
    describe_usage("after the first discard")
    if first_end > second_end:
        assert not store_support.try_write(handle, data[:BLOCK_SIZE], 0), "the array is not full"
        store_support.discard_ranges(handle, [(second_end, first_end - second_end)])
        field.wait_until_flushed()
    is_writable = store_support.wait_until(
        lambda: store_support.try_write(handle, data[:BLOCK_SIZE], 0), timeout=45, interval=1
    )
    describe_usage("at the end")
    print(f"is_writable={is_writable}", field.describe_status())
    return not is_writable


field.run_main(detect_fault)
