"""A node that lacks [restore_source] for a while must cause no lasting loss.

Trigger: a complete source in another bucket is restored. Only controller-0, where `array restore` ran, has
[restore_source]. After some writes to another volume, controller-0 is drained. A client writes one 512-byte sector into
each of 64 blocks. The table is then added on every node, as `status` advises. The source's objects never change.
Expected: once `status` says that the source is no longer needed, the other 7 sectors of those blocks have their data.
--control: the sectors are written after the table has been added.
"""
import os
import time

import nbd

from restore_support import Array, IS_CONTROL, MIB, print_result, read_data, run_main, write_data

VOLUME_SIZE = 16 * MIB
BLOCK_OFFSETS = range(0, VOLUME_SIZE, VOLUME_SIZE // 64)


def write_sectors(array, data):
    handle = array.open_volume("ledger", 1)
    for offset in BLOCK_OFFSETS:
        data[offset:offset + 512] = os.urandom(512)
        write_data(handle, data[offset:offset + 512], offset)
    time.sleep(4)


def detect_fault():
    source = Array("source").start_array()
    array = Array("restored").start_empty_bucket()
    source.run_cli("volume", "create", "ledger", "wal", "--size", VOLUME_SIZE, "--group", "ledger")
    data = bytearray(source.fill_volumes(VOLUME_SIZE, ["ledger"])["ledger"])
    source.wait_until_restorable()
    source.kill_all_nodes()

    array.start_blank_drives()
    array.set_config_value("restore_source.endpoint", source.get_endpoint())
    array.restore_array()
    array.start_nodes("controller-0")
    array.wait_for_status(lambda status: status["is_serving"], "controller-0 serves")
    array.set_config_value("restore_source.endpoint", None)
    array.run_cli("cluster", "start-node", "controller-1", check=False)
    assert read_data(array.open_volume("ledger"), VOLUME_SIZE) == data
    array.fill_volumes(4 * MIB, ["wal"])
    time.sleep(6)  # An idle collection pass rewrites the block map under the new prefix.
    if array.run_cli("controller", "drain", "controller-0", check=False).returncode != 0:
        print("controller-1 does not serve without [restore_source]")
        return False
    if not IS_CONTROL:
        write_sectors(array, data)
    print("without the table:", array.describe_status())

    array.set_config_value("restore_source.endpoint", source.get_endpoint())
    array.kill_all_nodes()
    array.start_nodes(*array.list_drives())
    array.start_controllers()
    if IS_CONTROL:
        write_sectors(array, data)
    array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    time.sleep(3)
    print("with the table: is_source_needed=false", array.describe_status())
    print("array verify: exit status", array.run_cli("array", "verify", check=False).returncode)
    print_result("array verify --bucket-only", array.verify_bucket("--array-id", array.get_status()["array_id"]))

    handle = array.open_volume("ledger")
    failure_count = 0
    for offset in BLOCK_OFFSETS:
        try:
            failure_count += read_data(handle, 4096, offset) != data[offset:offset + 4096]
        except nbd.Error:
            failure_count += 1
    print(f"unreadable or wrong blocks: {failure_count} of {len(BLOCK_OFFSETS)}")
    return failure_count > 0


run_main(detect_fault)
