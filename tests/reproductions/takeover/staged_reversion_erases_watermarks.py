"""Log devices that are reverted in two steps erase their watermarks, and acknowledged writes vanish under `healthy`.

Trigger: during a bucket outage, 2 drives of drive group 0 restart on old log devices. The catalog and idle shards admit
them, and shards with unflushed records do not. After a power cut, 3 more drives start on old log devices. The other 9
drives and the bucket are current.

Expected: the drive group is refused, or every read returns the overwrite.
--control reverts the same 5 log devices at the power cut.
"""
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, OBJECT_STORE, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096
EVIDENCE_DELAY = 3  # The controllers store the latest change on the drives within about 2 s.


def get_verdict(array):
    description = array.describe_status(CONTROLLERS[0])
    return description if any(word in description for word in ["=healthy", "old copies", "newer data"]) else None


def revert_log_devices(array, drives):
    for drive in drives:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")


def detect_bug(array, is_control):
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    leader = next(entry["name"] for entry in array.get_status(CONTROLLERS[0])["controllers"] if entry["is_leader"])
    name = next(volume["name"] for volume in array.create_volumes(8)
                if volume["log_drive_group"] == 0 and volume["owner"] == leader)
    client = NbdClient(name, 0)
    client.write_data(0, OLD_DATA)
    for drive in DRIVES[:5]:
        array.pause_nodes(drive)
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
        array.resume_nodes(drive)
    array.pause_nodes(*DRIVES[5:7])  # A record goes to any 5 drives. This selects them.
    wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
    time.sleep(1)  # The owner's worker detects the failures independently of `status`.
    client.write_data(0, NEW_DATA)
    array.resume_nodes(*DRIVES[5:7])
    array.wait_until_healthy()
    time.sleep(EVIDENCE_DELAY)

    array.kill_nodes(OBJECT_STORE)
    early_drives = [] if is_control else DRIVES[:2]
    array.kill_nodes(*early_drives)
    revert_log_devices(array, early_drives)
    array.start_nodes(*early_drives)
    time.sleep(EVIDENCE_DELAY)
    array.run_cli("volume", "create", "later", "--size", "1G")  # The catalog also changes by itself every 30 s.
    time.sleep(EVIDENCE_DELAY)

    array.kill_nodes(*CONTROLLERS, *DRIVES)
    revert_log_devices(array, DRIVES[len(early_drives):5])
    array.start_nodes(OBJECT_STORE, *DRIVES, *CONTROLLERS)
    verdict = wait_until(lambda: get_verdict(array), 20, "neither healthy nor refused")
    print(verdict)
    if "=healthy" not in verdict:
        return False
    actual = NbdClient(name, 0).read_data(0, 4096)
    print(f"the read returned {actual[:4]}, and the last acknowledged write was {NEW_DATA[:4]}")
    return actual != NEW_DATA


run_main(detect_bug)
