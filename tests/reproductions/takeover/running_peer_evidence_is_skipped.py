"""Old log devices are accepted, although a running, reachable controller has committed a write that they lack.

Trigger: all log devices are copied. A volume of the follower gets an acknowledged overwrite. All drives restart on the
copies. Both controllers and the bucket keep running, and no link has a fault.

Expected: the drive group is refused, or the read returns the overwrite.
--pause pauses both controllers for 0.5 s, so that they see the 7 drives of drive group 0 return together.
--control overwrites a volume of the leader instead.
"""
import shutil
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def get_verdict(array):
    descriptions = [array.describe_status(name) for name in CONTROLLERS]
    return next((text for text in descriptions if "health=healthy" in text or "old copies" in text), None)


def detect_bug(array, is_control):
    array.start("store.flush_age=30s")
    leader = next(entry["name"] for entry in array.get_status(CONTROLLERS[0])["controllers"] if entry["is_leader"])
    name = next(volume["name"] for volume in array.create_volumes(8)
                if volume["log_drive_group"] == 0 and (volume["owner"] == leader) == is_control)
    NbdClient(name, 0).write_data(0, OLD_DATA)
    time.sleep(6)  # The first write causes one more root, which the copies must include.
    for drive in DRIVES:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    NbdClient(name, 0).write_data(0, NEW_DATA)
    time.sleep(2)

    array.kill_nodes(*DRIVES)
    for drive in DRIVES:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")
    array.start_nodes(*DRIVES[7:])
    time.sleep(0.5)
    if "--pause" in sys.argv:
        array.pause_nodes(*CONTROLLERS)
    array.start_nodes(*DRIVES[:7])
    time.sleep(0.5)
    array.resume_nodes(*CONTROLLERS)
    time.sleep(1)
    verdict = wait_until(lambda: get_verdict(array), 20, "neither healthy nor refused")
    print(verdict[:400])
    if "old copies" in verdict:
        return False
    actual = NbdClient(name, 0).read_data(0, 4096)
    print(f"the read returned {actual[:4]}, and the last acknowledged write was {NEW_DATA[:4]}")
    return actual != NEW_DATA


run_main(detect_bug)
