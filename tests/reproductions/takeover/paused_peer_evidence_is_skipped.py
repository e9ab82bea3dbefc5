"""Old log devices stay in service under `healthy`, although a running controller has committed a write that they lack.

Trigger: all log devices are copied. A volume of the follower gets an acknowledged overwrite. All drives restart on the
copies, while the follower is paused for 3 s. It then rejoins, and no controller restarts.

Expected: the drive group is refused, or the read returns the overwrite.
--control does not pause the follower.
"""
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def get_verdict(array):
    descriptions = [array.describe_status(name) for name in CONTROLLERS]
    return next((text for text in descriptions if "health=healthy" in text or "old copies" in text), None)


def detect_bug(array, is_control):
    array.start("store.flush_age=30s")
    leader = next(entry["name"] for entry in array.get_status(CONTROLLERS[0])["controllers"] if entry["is_leader"])
    follower = CONTROLLERS[1 - CONTROLLERS.index(leader)]
    name = next(volume["name"] for volume in array.create_volumes(8)
                if volume["log_drive_group"] == 0 and volume["owner"] == follower)
    NbdClient(name, 0).write_data(0, OLD_DATA)
    time.sleep(6)  # The first write causes one more root, which the copies must include.
    for drive in DRIVES:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    NbdClient(name, 0).write_data(0, NEW_DATA)
    time.sleep(2)

    array.kill_nodes(*DRIVES)
    for drive in DRIVES:
        shutil.move(array.work_directory / drive, array.directory / drive / "log")
    if not is_control:
        array.pause_nodes(follower)
    array.start_nodes(*DRIVES)
    time.sleep(3)
    array.resume_nodes(follower)
    verdict = wait_until(lambda: get_verdict(array), 20, "neither healthy nor refused")
    print(verdict[:400])
    if "old copies" in verdict:
        return False
    actual = NbdClient(name, 0).read_data(0, 4096)
    print(f"the read returned {actual[:4]}, and the last acknowledged write was {NEW_DATA[:4]}")
    return actual != NEW_DATA


run_main(detect_bug)
