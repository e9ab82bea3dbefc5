"""`force-takeover` is refused for a lost committed record unless the drives have found the damage at start-up.

Trigger: one bit is flipped in each fragment of one unflushed record while the drives run. Both controllers restart.

Expected (docs/operations.md): the command gives up that record, so every volume is readable. While the drives list the
record, only its block gives an I/O error, and the later writes are kept.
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


def read_block(name, index):
    try:
        return NbdClient(name, 0, timeout=0.5).read_data(4096 * index, 4096)
    except OSError:  # A timeout or reset must not pass for an error reply.
        return b""
    except RuntimeError:
        return None


def is_readable(name, expected_blocks):
    if not expected_blocks:
        return bool(read_block(name, 0))
    return all(read_block(name, index) == block for index, block in reversed(list(enumerate(expected_blocks))))


def detect_bug(array, is_control):
    is_reverted = "--reverted" in sys.argv and not is_control
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    client = NbdClient(names[0], 0)
    blocks = [os.urandom(4096) for _ in range(6)]
    expected_blocks = {} if is_reverted or is_control else {names[0]: [None, *blocks[1:]]}
    for drive in DRIVES[7:12] if is_reverted else []:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    for paused_drives in [DRIVES[12:], DRIVES[7:9]]:  # A record goes to any 5 drives. This selects them.
        array.pause_nodes(*paused_drives)
        wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
        for index in range(3) if DRIVES[12] in paused_drives else range(3, 6):
            client.write_data(4096 * index, blocks[index])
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
        unreadable_names = [name for name in names if not is_readable(name, expected_blocks.get(name))]
        if not unreadable_names:
            return False
        time.sleep(0.5)
    print(f"force-takeover exited with {result.returncode}: {result.stderr.strip()}")
    print(f"unreadable: {unreadable_names}; {array.describe_status(CONTROLLERS[0])}")
    return True


run_main(detect_bug)
