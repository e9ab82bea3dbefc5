"""One unflushed record that has lost its fragments keeps every shard of its drive group offline for good.

Trigger: after a power cut, one bit is flipped in each fragment of one record. All other records, the roots and the
superblocks of the 7 log devices are intact. The operator runs `force-takeover --accept-data-loss`.

Expected (docs/operations.md): the command gives up that record, so its block gives an I/O error, and every other
block has its data.
--control leaves 2 fragments of the record intact.
"""
import os
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main

RING_OFFSET, BLOCK_SIZE = 20496 * KIB, 4 * KIB


def read_block(client, offset):
    """Returns None for an error reply."""
    try:
        return client.read_data(offset, BLOCK_SIZE)
    except RuntimeError:
        return None


def detect_bug(array, is_control):
    array.start("store.flush_age=10m")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    contents = {name: os.urandom(10 * BLOCK_SIZE) for name in names}
    for name, data in contents.items():
        client = NbdClient(name, 0)
        for offset in range(0, len(data), BLOCK_SIZE):
            client.write_data(offset, data[offset:offset + BLOCK_SIZE])
            time.sleep(0.02)
    time.sleep(2)
    array.kill_nodes(*DRIVES, *CONTROLLERS)
    for drive in array.config["drives"][9 if is_control else 7:]:
        with open(array.directory / drive["log_path"], "r+b") as log_file:
            log_file.seek(RING_OFFSET + 1000)
            value = log_file.read(1)[0]
            log_file.seek(-1, os.SEEK_CUR)
            log_file.write(bytes([value ^ 1]))
    array.start_nodes(*DRIVES, *CONTROLLERS)
    for _ in range(2):
        time.sleep(7)
        result = array.run_cli("controller", "force-takeover", "--accept-data-loss", check=False)
        print(f"force-takeover exited with {result.returncode}: {result.stderr}")
        if result.returncode == 0:
            break
    time.sleep(7)
    for problem in array.get_status(CONTROLLERS[0])["problems"]:
        if "shards" in problem["description"]:
            print(f"{problem['description']} ({problem['action']})")
    failures = {}
    for name, data in contents.items():
        try:
            client = NbdClient(name, 0, timeout=2)
            for offset in range(0, len(data), BLOCK_SIZE):
                is_lost = not is_control and (name, offset) == (names[0], 0)
                if read_block(client, offset) != (None if is_lost else data[offset:offset + BLOCK_SIZE]):
                    failures[name] = f"wrong reply at offset {offset}"
        except OSError as error:
            failures[name] = str(error)
    print(f"the record belongs to {names[0]}; read failures: {failures}")
    return bool(failures)


run_main(detect_bug)
