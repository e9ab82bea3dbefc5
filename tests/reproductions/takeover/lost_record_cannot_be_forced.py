"""`force-takeover` is refused for a lost committed record unless the drives have found the damage at start-up.

Trigger: one bit is flipped in each fragment of one unflushed record while the drives run. Both controllers restart.

Expected (docs/operations.md): "Once all 7 drives run, the command drops that record", so every volume is readable.
--reverted loses the record through 5 old log devices and a power cut instead.
--control restarts the drives together with the controllers.
"""
# variants: --reverted
import os
import shutil
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main, wait_until

DAMAGE_OFFSET = 20496 * KIB + 1000


def is_readable(name):
    try:
        return bool(NbdClient(name, 0, timeout=0.5).read_data(0, 4096))
    except (OSError, RuntimeError):
        return False


def detect_bug(array, is_control):
    is_reverted = "--reverted" in sys.argv and not is_control
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    client = NbdClient(names[0], 0)
    for drive in DRIVES[7:12] if is_reverted else []:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    for paused_drives in [DRIVES[12:], DRIVES[7:9]]:  # A record goes to any 5 drives. This selects them.
        array.pause_nodes(*paused_drives)
        wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
        for index in range(3):
            client.write_data(4096 * (index if DRIVES[12] in paused_drives else 3 + index), os.urandom(4096))
        array.resume_nodes(*paused_drives)
        array.wait_until_healthy()
    restarted_nodes = CONTROLLERS + (DRIVES if is_reverted or is_control else [])
    array.kill_nodes(*restarted_nodes)
    for drive in DRIVES[7:12]:
        if is_reverted:
            shutil.move(array.work_directory / drive, array.directory / drive / "log")
            continue
        with open(array.directory / drive / "log", "r+b") as log_file:
            value = os.pread(log_file.fileno(), 1, DAMAGE_OFFSET)[0]
            os.pwrite(log_file.fileno(), bytes([value ^ 1]), DAMAGE_OFFSET)
    array.start_nodes(*restarted_nodes)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        result = array.run_cli("controller", "force-takeover", "--accept-data-loss", check=False)
        unreadable_names = [name for name in names if not is_readable(name)]
        if not unreadable_names:
            return False
        time.sleep(0.5)
    print(f"force-takeover exited with {result.returncode}: {result.stderr.strip()}")
    print(f"unreadable: {unreadable_names}; {array.describe_status(CONTROLLERS[0])}")
    return True


run_main(detect_bug)
