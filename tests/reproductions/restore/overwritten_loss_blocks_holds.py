"""After a restore with a missing segment of blocks, overwriting those blocks must end the need for the source.

Trigger: the source lacks one segment that holds only blocks. It is restored with --accept-data-loss, and every block
whose read fails is overwritten. docs/recovery.md: "The source counts as needed until they are overwritten or deleted".
Expected: within 90 s `restore.is_source_needed` is false, and `array hold` succeeds.
--control: the whole volume is overwritten.
"""
import collections
import json
import time

import nbd

import os

from restore_support import Array, IS_CONTROL, KIB, MIB, print_result, read_data, run_main, write_data

VOLUME_SIZE = 128 * MIB
CHUNK_SIZE = 256 * KIB


def detect_fault():
    array = Array("array").start_array("store.strip_size=256KiB")
    array_id = array.get_status()["array_id"]
    array.run_cli("volume", "create", "ledger", "wal", "--size", VOLUME_SIZE, "--group", "ledger")
    data = os.urandom(VOLUME_SIZE)
    handle = array.open_volume("ledger")
    for offset in range(0, VOLUME_SIZE, MIB):
        write_data(handle, data[offset:offset + MIB], offset)
    array.wait_until_restorable()
    time.sleep(8)
    array.kill_all_nodes()
    segments = collections.defaultdict(list)
    for key in array.list_keys(f"{array_id}/strips/"):
        segments[key.split("/", 3)[3]].append(key)
    array.delete_keys(segments[sorted(segments)[3]])
    array.start_blank_drives()
    report = json.loads(array.restore_array("--json", "--accept-data-loss").stdout)
    states = {volume["name"]: volume["data"] for volume in report["volumes"]}
    assert states == {"ledger": "missing", "wal": "complete"}, f"the segment held part of the block map: {states}"
    array.start_controllers()

    handle = array.open_volume("ledger")
    overwritten_bytes = 0
    for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
        try:
            read_data(handle, CHUNK_SIZE, offset)
            if not IS_CONTROL:
                continue
        except nbd.Error:
            pass
        write_data(handle, data[offset:offset + CHUNK_SIZE], offset)
        overwritten_bytes += CHUNK_SIZE
    array.wait_until_restorable()
    assert all(read_data(handle, MIB, offset) == data[offset:offset + MIB] for offset in range(0, VOLUME_SIZE, MIB))
    print(f"overwritten_bytes={overwritten_bytes}; every block is readable and correct")
    try:
        array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed", 90)
    except TimeoutError as error:
        print(error)
    print(array.describe_status())
    print_result("array verify", array.run_cli("array", "verify", "--json", check=False))
    print_result("array verify --bucket-only", array.verify_bucket("--array-id", report["array_id"]))
    result = array.run_cli("array", "hold", "nightly", check=False)
    print_result("array hold nightly", result)
    return result.returncode != 0


run_main(detect_fault)
