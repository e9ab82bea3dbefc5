"""Flush turns a temporary read failure into the permanent loss of the sectors beside a 512-byte write.

Trigger: three drives of drive group 1 are paused for a few seconds, and their objects have damaged bytes. All 7 local
copies of every segment stay intact. A volume whose log is on drive group 0 gets 512-byte writes meanwhile.
Expected: reads and flush wait for the silent drives, as they do when the objects are absent. After the drives return,
every acknowledged sector is readable.
--control deletes the objects instead of damaging them.
"""
# expected-failure: strict
import os
import signal
import sys
import time

import store_support
import field
import nbd

PAUSED_DRIVE_INDEXES = [7, 8, 9]
BLOCK_SIZE = store_support.BLOCK_SIZE
DATA_SIZE = 20 * field.MIB


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle = field.open_volume("ledger")
    expected = bytearray(os.urandom(DATA_SIZE))
    field.write_data(handle, expected, timeout=60)
    field.wait_until_flushed()
    store_support.wait_until_healthy()

    paused_drives = [field.DRIVES[index] for index in PAUSED_DRIVE_INDEXES]
    offsets = range(0, DATA_SIZE, 81 * BLOCK_SIZE)
    store_support.send_signal(paused_drives, signal.SIGSTOP)
    try:
        for drive_index in PAUSED_DRIVE_INDEXES:
            for path in store_support.list_strip_objects(drive_index):
                size = path.stat().st_size
                if size < 100_000:  # The block map stays intact.
                    continue
                if "--control" in sys.argv:
                    path.unlink()
                else:
                    with open(path, "r+b") as file:
                        file.write(os.urandom(size * 3 // 4))
        for offset in offsets:
            expected[offset:offset + 512] = sector = os.urandom(512)
            field.write_data(handle, sector, offset)
        time.sleep(8)
    finally:
        store_support.send_signal(paused_drives, signal.SIGCONT)

    store_support.wait_until_healthy()
    field.wait_until_flushed()
    verification = field.run_cli("array", "verify", check=False)
    print(f"array verify exited with {verification.returncode}:", verification.stdout.strip().splitlines())
    print(field.describe_status())
    failed_offsets = []
    for offset in offsets:
        try:
            assert field.read_data(handle, BLOCK_SIZE, offset) == expected[offset:offset + BLOCK_SIZE]
        except (nbd.Error, AssertionError):
            failed_offsets.append(offset)
    print(f"{len(failed_offsets)} of {len(offsets)} partly rewritten blocks are unreadable")
    return bool(failed_offsets)


field.run_main(detect_fault)
