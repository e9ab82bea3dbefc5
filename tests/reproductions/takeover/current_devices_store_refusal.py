"""Current log devices still store a refusal, so the drive group stays refused although all 7 are current again.

Trigger: 4 log devices of drive group 1 are copied, and one write is acknowledged. All 7 drives restart at once, before
they have stored a watermark for that write, and those 4 start on the copies. The group is refused. The operator follows
the advice: the 4 drives start on their current devices. Both controllers restart too.

Expected: the group serves again, with the acknowledged write.
--control restarts the drives 3 s after the write.
"""
import shutil
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

DATA = b"n" * 4096
REVERTED_DRIVES = DRIVES[7:11]


def detect_bug(array, is_control):
    array.start("store.flush_age=30s", "log.device_size=32MiB")
    name = next(volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 1)
    client = NbdClient(name, 0)
    for drive in REVERTED_DRIVES:
        shutil.copy(array.directory / drive / "log", array.directory / drive / "old")
    array.pause_nodes(*DRIVES[12:])  # A record goes to any 5 drives. This selects them.
    wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
    client.write_data(0, DATA)
    if is_control:
        time.sleep(3)
    array.kill_nodes(*DRIVES[7:])
    for drive in REVERTED_DRIVES:
        (array.directory / drive / "log").rename(array.directory / drive / "current")
        (array.directory / drive / "old").rename(array.directory / drive / "log")
    array.start_nodes(*DRIVES[7:])
    wait_until(lambda: "are old copies" in array.describe_status(CONTROLLERS[0]), 20, "no refusal")

    array.kill_nodes(*REVERTED_DRIVES, *CONTROLLERS)
    for drive in REVERTED_DRIVES:
        (array.directory / drive / "current").rename(array.directory / drive / "log")
    array.start_nodes(*REVERTED_DRIVES, *CONTROLLERS)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if (array.get_status(CONTROLLERS[0]) or {}).get("health") == "healthy":
            return NbdClient(name, 0).read_data(0, 4096) != DATA
        time.sleep(0.2)
    print("20 s on current devices:", array.describe_status(CONTROLLERS[0]))
    return True


run_main(detect_bug)
