"""After a refusal of 4 old log devices, the drive group stays refused although all 7 devices are current again.

Trigger: both controllers restart, and 4 drives of drive group 1 on old log devices. The group is refused. The operator
follows the advice: the 4 drives start on their current devices, and both controllers restart.

Expected: the group serves again, with every acknowledged write.
--control reverts all 7 log devices.
"""
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

DATA = b"n" * 4096
BLOCK_COUNT = 100


def detect_bug(array, is_control):
    reverted_drives = DRIVES[7:14 if is_control else 11]
    array.start("store.flush_age=30s")
    name = next(volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 1)
    for drive in reverted_drives:
        array.pause_nodes(drive)
        shutil.copy(array.directory / drive / "log", array.directory / drive / "old")
        array.resume_nodes(drive)
    array.wait_until_healthy()
    client = NbdClient(name, 0)
    for index in range(BLOCK_COUNT):
        client.write_data(4096 * index, DATA)
    array.pause_nodes(*DRIVES[12:])  # A record goes to any 5 drives. This selects them.
    wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
    client.write_data(4096 * BLOCK_COUNT, DATA)
    array.resume_nodes(*DRIVES[12:])
    array.wait_until_healthy()

    time.sleep(3)  # The controllers store the latest change on the drives within about 2 s.
    array.kill_nodes(*CONTROLLERS, *reverted_drives)
    for drive in reverted_drives:
        (array.directory / drive / "log").rename(array.directory / drive / "current")
        (array.directory / drive / "old").rename(array.directory / drive / "log")
    array.start_nodes(*reverted_drives, *CONTROLLERS)
    try:
        wait_until(lambda: "are old copies" in array.describe_status(CONTROLLERS[0]), 20, "no refusal")
    finally:
        print("on old devices:", array.describe_status(CONTROLLERS[0]))

    array.kill_nodes(*reverted_drives)
    for drive in reverted_drives:
        (array.directory / drive / "current").rename(array.directory / drive / "log")
    array.start_nodes(*reverted_drives)
    array.kill_nodes(*CONTROLLERS)
    array.start_nodes(*CONTROLLERS)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if (array.get_status(CONTROLLERS[0]) or {}).get("health") == "healthy":
            return NbdClient(name, 0).read_data(0, 4096 * (BLOCK_COUNT + 1)) != DATA * (BLOCK_COUNT + 1)
        time.sleep(0.2)
    print("20 s on current devices:", array.describe_status(CONTROLLERS[0]))
    return True


run_main(detect_bug)
