"""Objects that are put back in the source must end the loss (docs/recovery.md "Missing data").

Trigger: a source that lacks one segment of blocks is restored with --accept-data-loss. A client writes one 512-byte
sector into 16 of the lost blocks. The segment's objects are put back.
Expected: once the source is no longer needed, every block is readable. Otherwise `array verify` must fail.
--control: the sectors are written after the objects are back.
"""
import collections
import json
import os
import time

import nbd

from restore_support import Array, CONTROLLERS, IS_CONTROL, MIB, read_data, run_main, write_data

VOLUME_SIZE = 16 * MIB


def list_lost_offsets(array, data):
    handle, offsets = array.open_volume("ledger"), []
    for offset in range(0, VOLUME_SIZE, 4096):
        try:
            assert read_data(handle, 4096, offset) == data[offset:offset + 4096], f"wrong data at offset={offset}"
        except nbd.Error:
            offsets.append(offset)
    return offsets


def write_sectors(array, data, offsets):
    handle = array.open_volume("ledger")
    for offset in offsets:
        data[offset:offset + 512] = os.urandom(512)
        write_data(handle, data[offset:offset + 512], offset)
    time.sleep(3)


def detect_fault():
    array = Array("array").start_array("store.strip_size=256KiB")
    array_id = array.get_status()["array_id"]
    array.run_cli("volume", "create", "ledger", "wal", "--size", VOLUME_SIZE, "--group", "ledger")
    data = bytearray(array.fill_volumes(VOLUME_SIZE, ["ledger"])["ledger"])
    array.wait_until_restorable()
    time.sleep(6)
    array.kill_all_nodes()
    segments = collections.defaultdict(list)
    for key in array.list_keys(f"{array_id}/strips/"):
        segments[key.split("/", 3)[3]].append(key)
    objects = {key: array.send_bucket_request("GET", f"/vdarray/{key}") for key in segments[sorted(segments)[3]]}
    array.delete_keys(objects)
    array.start_blank_drives()
    report = json.loads(array.restore_array("--json", "--accept-data-loss").stdout)
    states = {volume["name"]: volume["data"] for volume in report["volumes"]}
    assert states == {"ledger": "missing", "wal": "complete"}, f"the segment held part of the block map: {states}"
    array.start_controllers()

    offsets = list_lost_offsets(array, data)
    print("lost blocks after the restore:", len(offsets))
    if not IS_CONTROL:
        write_sectors(array, data, offsets[:16])
    for key, body in objects.items():
        array.send_bucket_request("PUT", f"/vdarray/{key}", body)
    array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    if IS_CONTROL:
        write_sectors(array, data, offsets[:16])
    array.kill_nodes(*CONTROLLERS)
    array.start_controllers()
    time.sleep(3)
    result = array.run_cli("array", "verify", check=False)
    print(f"array verify: exit status {result.returncode};", array.describe_status())
    offsets = list_lost_offsets(array, data)
    print("lost blocks after the objects were put back:", len(offsets))
    return bool(offsets) and result.returncode == 0


run_main(detect_fault)
