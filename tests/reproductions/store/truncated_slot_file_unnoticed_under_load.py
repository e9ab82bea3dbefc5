"""A slot file that is truncated while its drive receives strips is never reopened or refilled.

Trigger: `truncate -s 0` of the slot files of two drives, while a client writes new data to another volume. The next
strip write extends the file to its former size before the drive's check, which runs once per second.
Expected (docs/storage.md): the drive opens the file again within a second, and refills it. Until then `status` is not
`healthy`.
--idle truncates the files while no client writes. A repair can then rewrite the table before the file is reopened.
--control removes the files instead of truncating them.
"""
import os
import sys
import threading
import time

import field
from common import wait_until

TRUNCATED_DRIVES = ["drive-00", "drive-08"]


def write_new_data(stop_event):
    handle = field.open_volume("busy")
    for index in range(1024):
        field.write_data(handle, os.urandom(field.MIB // 2), index * field.MIB // 2, timeout=60)
        if stop_event.wait(0.02):
            return


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "archive", "busy", "--size", "1GiB")
    handle = field.open_volume("archive")
    for index in range(10):
        field.write_data(handle, os.urandom(16 * field.MIB), index * 16 * field.MIB, timeout=60)
    field.wait_until_flushed()

    stop_event = threading.Event()
    writer = threading.Thread(target=write_new_data, args=(stop_event,))
    writer.start()
    time.sleep(2)
    if "--idle" in sys.argv:
        stop_event.set()
        field.wait_until_flushed()
    slot_files = {name: next((field.ARRAY_DIRECTORY / name / "data").glob("*-slots-*")) for name in TRUNCATED_DRIVES}
    for path in slot_files.values():
        if "--control" in sys.argv:
            path.unlink()
        else:
            os.truncate(path, 0)
        time.sleep(0.5)  # At most one of the two can directly precede a check.
    time.sleep(2)
    stop_event.set()
    writer.join()

    def list_unnoticed_drives():
        return [
            (name, allocated_bytes, drive["disk_used_bytes"])
            for drive in field.get_status()["drives"]
            if (name := drive["name"]) in slot_files
            and (allocated_bytes := slot_files[name].stat().st_blocks * 512) < 0.9 * drive["disk_used_bytes"]
        ]

    def is_refilled():
        are_reopened = all("opening it again" in field.read_log(name) for name in slot_files)
        return are_reopened and field.get_status()["is_redundant"] and not list_unnoticed_drives()

    wait_until(is_refilled, 30, interval=0.5)
    unnoticed_drives = list_unnoticed_drives()
    print("name, allocated_bytes and disk_used_bytes:", unnoticed_drives, field.describe_status())
    print("array verify:", field.run_cli("array", "verify", check=False).stdout.strip())
    return bool(unnoticed_drives)


field.run_main(detect_fault)
