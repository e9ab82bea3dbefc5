"""While another drive group is down, a controller without bucket access keeps its shards, and their reads hang.

Trigger: the drives of drive group 1 are killed, so a volume whose log is on drive group 0 reads some blocks from the
bucket. Its owner then loses the bucket. The other controller keeps all its links.

Expected: the owner hands over its shards, and the volume is readable within 15 s.
--control kills the owner instead of cutting it off.
"""
import os
import time

from takeover_support import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, NbdClient, run_main, wait_until

RANGE_COUNT = 32


def is_flushed(array):
    return not any(entry["unflushed_bytes"] for entry in array.get_status(CONTROLLERS[0])["controllers"])


def detect_bug(array, is_control):
    array.start("store.flush_age=200ms", use_namespace=True)
    volume = next(volume for volume in array.create_volumes(4) if volume["log_drive_group"] == 0)
    peer_index = 1 - CONTROLLERS.index(volume["owner"])
    client, data = NbdClient(volume["name"], peer_index, timeout=15), os.urandom(MIB)
    for index in range(RANGE_COUNT):
        client.write_data(index * MIB, data)
    wait_until(lambda: is_flushed(array), 20, "unflushed_bytes is not 0")
    array.kill_nodes(*DRIVES[7:])
    time.sleep(2)  # Longer than array.failure_timeout.
    if is_control:
        array.kill_nodes(volume["owner"])
    else:
        array.drop_packets([volume["owner"]], [OBJECT_STORE])
    try:
        for index in range(RANGE_COUNT):
            assert client.read_data(index * MIB, MIB) == data, f"range {index} has wrong data"
    except TimeoutError:
        print(f"no reply for range {index} within 15 s;", array.describe_status(CONTROLLERS[peer_index]))
        return True
    return False


run_main(detect_bug)
