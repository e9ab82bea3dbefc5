"""After a power cut, drives with old log devices are members at once, and `status` overstates the failure budget.

Trigger: writes are acknowledged during an object store outage. Drive group 0 loses power, and two of its drives return
with old copies of their log devices. `status` shows all 7 as members and 2 tolerable drive failures, and `drive
can-stop` agrees. Two other drives and one controller are then lost, which is within the documented budget.

Expected: every acknowledged write survives, or `status` does not show those drives as members yet.
--control keeps the current log devices.
"""
import os
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, OBJECT_STORE, NbdClient, run_main, wait_until

OLD_LOG_DRIVES = DRIVES[:2]
LOST_DRIVES = DRIVES[2:4]
BLOCK_COUNT = 200


def detect_bug(array, is_control):
    array.start()
    volume = next(
        volume
        for volume in array.create_volumes(4)
        if volume["owner"] == CONTROLLERS[0] and volume["log_drive_group"] == 0
    )
    for name in OLD_LOG_DRIVES:
        shutil.copy(array.directory / name / "log", array.work_directory / name)
    time.sleep(3)
    array.pause_nodes(OBJECT_STORE)
    expected = os.urandom(BLOCK_COUNT * 4096)
    client = NbdClient(volume["name"], 0)
    for offset in range(0, len(expected), 4096):
        client.write_data(offset, expected[offset:offset + 4096])

    array.kill_nodes(*DRIVES[:7])
    if not is_control:
        for name in OLD_LOG_DRIVES:
            shutil.copy(array.work_directory / name, array.directory / name / "log")
    array.start_nodes(*DRIVES[:7])

    def get_status_with_full_budget():
        status = array.get_status(CONTROLLERS[0])
        has_full_budget = status["tolerable_failures"] == {"controllers": 1, "drives": 2}
        return has_full_budget and all(drive["is_member"] for drive in status["drives"]) and status

    try:
        wait_until(get_status_with_full_budget, 40, "all drives are members")
    except AssertionError:
        print("the budget is still in use:", array.describe_status(CONTROLLERS[0]))
        return False
    time.sleep(5)
    status = wait_until(get_status_with_full_budget, 10, "all drives are still members")
    print("all 14 drives are members;", array.describe_status(CONTROLLERS[0]))
    assert NbdClient(volume["name"], 0).read_data(0, len(expected)) == expected, "the power cut alone lost data"

    for name in LOST_DRIVES:
        array.run_cli("drive", "can-stop", name)
        array.kill_nodes(name)
        array.wipe_drives(name)
        time.sleep(0.5)
    owner = status["shards"][volume["shard"]]["owner"]
    array.kill_nodes(owner)
    time.sleep(1)
    array.resume_nodes(OBJECT_STORE)
    array.start_nodes(*LOST_DRIVES, owner)
    time.sleep(10)
    try:
        is_intact = NbdClient(volume["name"], 1, timeout=20).read_data(0, len(expected)) == expected
        print(f"is_intact={is_intact}")
    except (OSError, RuntimeError) as error:
        is_intact = False
        print(f"the read ended with {error!r}")
    print(array.describe_status(CONTROLLERS[1]))
    return not is_intact


run_main(detect_bug)
