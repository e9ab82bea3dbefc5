"""Drives that are still reading their slot tables count as lacking their strips, so a read of intact data gives EIO.

Trigger: the bucket loses its strip objects, and three drives of a drive group restart with intact local disks. Their
slot files have the length of a 16 TiB disk (sparse), so that reading the table takes as long as on such a disk.
Expected (docs/storage.md): "A read fails only if no combination is valid. If objects are absent, it waits for the
silent drives that could complete one." No read gives EIO, and all data is readable once the array is healthy.
--control restarts the drives and keeps the objects.
"""
import os
import signal
import sys
import time

import store_support
import field
import nbd

RESTARTED_DRIVES = field.DRIVES[:3]
DATA_SIZE = 16 * field.MIB
STRIDE = 17 * store_support.BLOCK_SIZE


def list_unreadable_offsets(handle, expected):
    offsets = []
    for offset in range(0, DATA_SIZE, STRIDE):
        try:
            actual = field.read_data(handle, store_support.BLOCK_SIZE, offset, timeout=30)
            assert actual == expected[offset:offset + store_support.BLOCK_SIZE], f"wrong data at offset={offset}"
        except nbd.Error as error:
            assert error.errno == "EIO", error
            offsets.append(offset)
    return offsets


def detect_fault():
    field.start_array("store.flush_age=5s")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle, expected = field.open_volume("ledger"), bytearray(os.urandom(DATA_SIZE))
    field.write_data(handle, expected)
    field.wait_until_flushed()
    store_support.wait_until_healthy()
    for offset in range(0, DATA_SIZE, STRIDE):
        expected[offset:offset + 512] = sector = os.urandom(512)
        field.write_data(handle, sector, offset)

    store_support.send_signal(RESTARTED_DRIVES, signal.SIGKILL)
    time.sleep(0.3)
    for name in RESTARTED_DRIVES:
        os.truncate(next((field.ARRAY_DIRECTORY / name / "data").glob("*-slots-*")), 16 << 40)
    if "--control" not in sys.argv:
        for path in field.BUCKET_DIRECTORY.glob("*+strips+*"):
            path.unlink()
    for name in RESTARTED_DRIVES:
        field.spawn_node("drive", name, field.CONFIG_PATH)
    print("blocks with EIO during the start:", len(list_unreadable_offsets(handle, expected)))
    time.sleep(10)
    result = field.run_cli("array", "verify", check=False)
    offsets = list_unreadable_offsets(handle, expected)
    print(f"blocks with EIO after the repair of the bucket: {len(offsets)}; array verify: {result.returncode}")
    print(field.describe_status()[:400])
    return bool(offsets)


field.run_main(detect_fault)
