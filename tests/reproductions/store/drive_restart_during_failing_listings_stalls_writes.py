"""While only LIST requests fail, one drive restart stops all deletions again, and overwrites stall.

Trigger: LIST requests hang, while GET, PUT and DELETE work. One drive of each drive group restarts. A client then
overwrites the same 16 MiB repeatedly.

Expected: overwritten space is reclaimed, so 3 times the array's capacity can be written. Once listings work, the
bucket holds no more than that capacity.
--takeover kills the volume's owner instead.
--control restarts no node.
"""
# variants: --takeover
import json
import os
import sys
import time

import field
import nbd
from store_support import is_bucket_reclaimed

DRIVE_CAPACITY = 16 * field.MIB
TOTAL_MIB, LIVE_MIB = 480, 16
LOAD_TIMEOUT = 25


def detect_fault():
    field.start_array(f"drive.data_capacity={DRIVE_CAPACITY}", "store.strip_size=128KiB", "log.device_size=32MiB")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    owner = json.loads(field.run_cli("volume", "list", "--json").stdout)[0]["owner"]
    peer_index = 1 - int(owner[-1])
    handle = field.open_volume("ledger", peer_index)
    data = os.urandom(field.MIB)
    for index in range(3 * LIVE_MIB):
        field.write_data(handle, data, index % LIVE_MIB * field.MIB)
    field.wait_until_flushed()
    rule = {"operations": ["LIST"], "effect": "hang"}
    assert field.send_to_stand_in("PUT", "/?denials", json.dumps([rule]).encode())[0] < 300
    controllers = ["controller-0", "controller-1"]
    if "--takeover" in sys.argv:
        field.run_cli("cluster", "stop-node", owner)
        controllers.remove(owner)
    elif "--control" not in sys.argv:
        for name in ("drive-00", "drive-07"):
            field.run_cli("cluster", "stop-node", name)
            field.run_cli("cluster", "start-node", name)
    initial_count = field.sum_metric("store_deleted_segments_total", controllers)
    deadline, written_mib = time.monotonic() + LOAD_TIMEOUT, 0
    try:
        while written_mib < TOTAL_MIB:
            field.write_data(handle, data, written_mib % LIVE_MIB * field.MIB, timeout=deadline - time.monotonic())
            written_mib += 1
    except (nbd.Error, TimeoutError) as error:
        print(error)
    deleted_count = field.sum_metric("store_deleted_segments_total", controllers) - initial_count
    print(f"wrote {written_mib} of {TOTAL_MIB} MiB, deleted {deleted_count} segments; {field.describe_status()}")
    assert field.send_to_stand_in("PUT", "/?denials", b"[]")[0] < 300
    return written_mib < TOTAL_MIB or not is_bucket_reclaimed(14 * DRIVE_CAPACITY)


field.run_main(detect_fault)
