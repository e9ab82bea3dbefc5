"""`force-takeover` is refused for a lost committed record unless the drives have found the damage at start-up.

Trigger: one bit is flipped in each fragment of one unflushed record while the drives run. Both controllers restart.

Expected (docs/operations.md): the command gives up that record, so every volume is readable. Only its block gives
an I/O error, and the later writes are kept.
--reverted loses the record through 5 old log devices and a power cut instead, which drops the later writes.
--restart restarts the drives together with the controllers.
--control leaves out the damage.
"""
# variants: --reverted --restart
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main, wait_until

DAMAGE_OFFSET = 20496 * KIB + 1000


def read_block(name, index, deadline):
    """Returns None for an error reply, and b"" if no reply arrives before the deadline."""
    while (timeout := deadline - time.monotonic()) > 0:
        try:
            return NbdClient(name, 0, timeout).read_data(4096 * index, 4096)
        except OSError:  # A timeout or reset must not pass for an error reply.
            time.sleep(0.1)
        except RuntimeError:
            return None
    return b""


def find_wrong_blocks(expected_blocks, deadline):
    """Judges the first reply for each block. The read of a lost block waits for the command, and precedes the rest."""
    return [(name, index) for name, blocks in expected_blocks.items() for index, block in enumerate(blocks)
            if read_block(name, index, deadline) not in (block if isinstance(block, set) else {block})]


def detect_bug(array, is_control):
    is_reverted = "--reverted" in sys.argv and not is_control
    array.start("store.flush_age=10m", "log.device_size=32MiB")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    client = NbdClient(names[0], 0)
    blocks = [os.urandom(4096) for _ in range(6)]
    expected_blocks = {name: [bytes(4096)] for name in names}
    if is_reverted:  # A restore point can flush the first write despite flush_age, and it then survives.
        expected_blocks[names[0]] = [{bytes(4096), blocks[0]}]
    else:
        expected_blocks[names[0]] = blocks if is_control else [None, *blocks[1:]]
    for drive in DRIVES[7:12] if is_reverted else []:
        shutil.copy(array.directory / drive / "log", array.work_directory / drive)
    for paused_drives in [DRIVES[12:], DRIVES[7:9]]:  # A record goes to any 5 drives. This selects them.
        array.pause_nodes(*paused_drives)
        wait_until(lambda: array.describe_status(CONTROLLERS[0]).count(" is down") == 2, 10, "2 drives are not down")
        for index in range(3) if DRIVES[12] in paused_drives else range(3, 6):
            client.write_data(4096 * index, blocks[index])
        array.resume_nodes(*paused_drives)
        array.wait_until_healthy()
    restarted_nodes = CONTROLLERS + (DRIVES if is_reverted or "--restart" in sys.argv else [])
    array.kill_nodes(*restarted_nodes)
    for drive in [] if is_control else DRIVES[7:12]:
        if is_reverted:
            shutil.move(array.work_directory / drive, array.directory / drive / "log")
            continue
        with open(array.directory / drive / "log", "r+b") as log_file:
            value = os.pread(log_file.fileno(), 1, DAMAGE_OFFSET)[0]
            os.pwrite(log_file.fileno(), bytes([value ^ 1]), DAMAGE_OFFSET)
    array.start_nodes(*restarted_nodes)
    options = ["--drop-later-writes"] if "--reverted" in sys.argv else []
    with ThreadPoolExecutor() as executor:
        check = executor.submit(find_wrong_blocks, expected_blocks, time.monotonic() + 20)
        while True:
            result = array.run_cli("controller", "force-takeover", "--accept-data-loss", *options, check=False)
            if wait([check], timeout=0.5).done:
                break
    print(f"force-takeover exited with {result.returncode}: {result.stderr.strip()}")
    print(f"wrong blocks: {check.result()}; {array.describe_status(CONTROLLERS[0])}")
    return bool(check.result())


run_main(detect_bug)
