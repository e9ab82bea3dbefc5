"""A drive group in which 5 of 7 log devices are old copies is accepted, and loses acknowledged writes silently.

Trigger: 5 log devices of drive group 0 are copied. The leader's volumes of that group are overwritten, and the
catalog changes later, as it does by itself every 30 s. All nodes are killed, and those 5 drives start on the copies.
The other 9 drives and the bucket are current, and the group's 2 current devices hold fragments of the overwrites.

Expected: the drive group is refused, or every read returns the overwrite.
--four reverts only 4 log devices.
--control reverts all 7, which is refused.
"""
# variants: --four
import shutil
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096
EVIDENCE_DELAY = 3  # The controllers store the latest change on the drives within about 2 s.


def has_verdict(array):
    status = array.get_status(CONTROLLERS[0])
    return status and (status["health"] == "healthy" or "old copies" in str(status["problems"])
                       or "newer data" in str(status["problems"]))


def detect_bug(array, is_control):
    reverted_drives = DRIVES[:7 if is_control else 4 if "--four" in sys.argv else 5]
    array.start("array.shard_count=64", "store.flush_age=30s")
    leader = next(entry["name"] for entry in array.get_status(CONTROLLERS[0])["controllers"] if entry["is_leader"])
    volumes = array.create_volumes(64)
    names = [volume["name"] for volume in volumes if volume["log_drive_group"] == 0 and volume["owner"] == leader]
    for name in names:
        NbdClient(name, 0).write_data(0, OLD_DATA)
    for drive in reverted_drives:
        array.pause_nodes(drive)
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
        array.resume_nodes(drive)
    array.wait_until_healthy()
    time.sleep(EVIDENCE_DELAY)
    for name in names:
        NbdClient(name, 0).write_data(0, NEW_DATA)
    time.sleep(EVIDENCE_DELAY)
    array.run_cli("volume", "create", "later", "--size", "1G")
    time.sleep(EVIDENCE_DELAY)

    array.kill_nodes(*CONTROLLERS, *DRIVES)
    for drive in reverted_drives:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")
    array.start_nodes(*DRIVES, *CONTROLLERS)
    wait_until(lambda: has_verdict(array), 30, "neither healthy nor refused")
    print(array.describe_status(CONTROLLERS[0]))
    if array.get_status(CONTROLLERS[0])["health"] == "stalled":
        return False
    stale_names = [name for name in names if NbdClient(name, 0).read_data(0, 4096) != NEW_DATA]
    print(f"{len(stale_names)} of {len(names)} volumes lack their acknowledged overwrite: {stale_names}")
    return bool(stale_names)


run_main(detect_bug)
