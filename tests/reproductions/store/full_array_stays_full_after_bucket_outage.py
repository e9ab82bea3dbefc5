"""After a bucket outage, deleting a volume frees nothing for three times the length of the outage.

Trigger: the array is full, and the bucket pauses for 30 s while a collection pass runs. After the outage the operator
deletes a volume with 10% of the capacity, as `status` advises.
Expected (docs/block-map.md): a pass starts once discards cover 1% of the shard, so writes are accepted within seconds.
--control leaves out the outage.
"""
# expected-failure: strict
import os
import signal
import sys
import time

import store_support
import field

DRIVE_CAPACITY = 32 * field.MIB
OUTAGE_DURATION = 30
MAX_EXPECTED_DELAY = 20
RANGE_SIZE = 64 * 1024


def count_passes():
    return field.sum_metric("store_collection_passes_total", store_support.CONTROLLERS)


def detect_fault():
    field.start_array(f"drive.data_capacity={DRIVE_CAPACITY}", "store.strip_size=128KiB")
    field.run_cli("volume", "create", "ledger", "scratch", "--size", "1GiB")
    ledger, scratch = field.open_volume("ledger"), field.open_volume("scratch")
    data = os.urandom(field.MIB)
    for index in range(246):
        field.write_data(ledger, data, index * field.MIB, timeout=60)
    store_support.discard_ranges(ledger, [(512 * field.MIB, 64 * field.MIB)])  # Starts a pass, which counts live bytes.
    field.wait_until_flushed()
    # The pause lets the whole write arrive before a pass finds the array full.
    store_support.send_signal(["object-store"], signal.SIGSTOP)
    try:
        field.write_data(scratch, 32 * data, timeout=60)
    finally:
        store_support.send_signal(["object-store"], signal.SIGCONT)
    field.wait_until_flushed()

    # These discards start one pass at once, and an idle pass 2 s later.
    pass_count = count_passes()
    store_support.discard_ranges(scratch, [(offset, RANGE_SIZE) for offset in range(0, 6 * field.MIB, 2 * RANGE_SIZE)])
    assert store_support.wait_until(lambda: count_passes() > pass_count, timeout=10, interval=0.02), "no pass started"
    if "--control" not in sys.argv:
        store_support.send_signal(["object-store"], signal.SIGSTOP)
        time.sleep(OUTAGE_DURATION)
        store_support.send_signal(["object-store"], signal.SIGCONT)
    field.run_cli("status", "--wait-until-redundant", "60s")
    time.sleep(3)
    assert not store_support.try_write(ledger, data[:4096], 0), "the array is not full"

    field.run_cli("volume", "delete", "scratch", "--force")
    start_time = time.monotonic()
    if not store_support.wait_until(lambda: store_support.try_write(ledger, data[:4096], 0), MAX_EXPECTED_DELAY):
        print(f"{MAX_EXPECTED_DELAY} s after the deletion:", field.describe_status())
        store_support.wait_until(lambda: store_support.try_write(ledger, data[:4096], 0), 3 * OUTAGE_DURATION)
    delay = time.monotonic() - start_time
    print(f"writes failed with ENOSPC for {delay:.1f} s after the deletion")
    return delay > MAX_EXPECTED_DELAY


field.run_main(detect_fault)
