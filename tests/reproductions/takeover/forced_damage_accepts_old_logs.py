"""A takeover that is forced for damaged log devices also accepts old copies, which `status` never mentions.

Trigger: drive group 1 starts on old copies of its 7 log devices. 4 of the copies have one flipped bit each, in
different writes. Drive group 0 stores the evidence against the copies. `status` reports only damage, and the operator
runs the advised `force-takeover` once.

Expected: `status` reports the old copies before they are accepted. "Other shards lose nothing" (docs/operations.md).
--control flips no bit.
"""
import os
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main, wait_until

RING_OFFSET = 20496 * KIB
NEW_DATA = b"n" * 4096
EVIDENCE_DELAY = 3  # The controllers store the latest change on the drives within about 2 s.


def get_verdict(array, *keywords):
    description = array.describe_status(CONTROLLERS[0])
    return description if any(keyword in description for keyword in keywords) else None


def detect_bug(array, is_control):
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    for name in 10 * names:
        NbdClient(name, 0).write_data(0, os.urandom(4096))
    time.sleep(6)  # The first write causes one more root, which the copies must include.
    for drive in DRIVES[7:]:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    for name in names:
        NbdClient(name, 0).write_data(0, NEW_DATA)
    time.sleep(EVIDENCE_DELAY)
    array.kill_nodes(*DRIVES, *CONTROLLERS)
    for drive in DRIVES[7:]:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")
    damaged_count = 0
    for drive in [] if is_control else DRIVES[7:]:
        offset = RING_OFFSET + damaged_count * 8 * KIB
        with open(array.directory / drive / "log", "r+b") as log_file:
            if damaged_count < 4 and any(os.pread(log_file.fileno(), 64, offset)):
                value = os.pread(log_file.fileno(), 1, offset + 1000)[0]
                os.pwrite(log_file.fileno(), bytes([value ^ 1]), offset + 1000)
                damaged_count += 1
    array.start_nodes(*DRIVES, *CONTROLLERS)
    verdict = wait_until(lambda: get_verdict(array, "force-takeover"), 20, "force-takeover is not advised")
    print("before:", verdict)
    print("corrupt:", [drive for drive in DRIVES if "is corrupt" in array.read_log(drive)])
    if "old copies" in verdict:
        return False
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    verdict = wait_until(lambda: get_verdict(array, "old copies", "health=healthy"), 20, "no verdict")
    print("after:", verdict)
    if "old copies" in verdict:
        return False
    stale_names = [name for name in names if NbdClient(name, 0).read_data(0, 4096) != NEW_DATA]
    print(f"{len(stale_names)} of {len(names)} volumes lack their acknowledged overwrite: {stale_names}")
    return bool(stale_names)


run_main(detect_bug)
