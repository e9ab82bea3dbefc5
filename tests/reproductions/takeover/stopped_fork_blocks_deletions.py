"""A controller without bucket access reports a stopped fork for ever, so its peer deletes nothing.

Trigger: a fork starts during a pause of the original's controllers, and is detected. The operator stops it, and
controller-1 then loses the bucket. A client overwrites 8 MiB repeatedly, from 65 s after the fork's stop.
Expected: deletions resume within 60 s. --control keeps the bucket access.
"""
import os
import time
from contextlib import suppress

from fork_support import Fork
from takeover_support import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, NbdClient, run_main


def detect_bug(array, is_control):
    array.start("store.flush_age=200ms", "log.device_size=32MiB", "drive.data_capacity=16MiB",
                "store.strip_size=256KiB", use_namespace=True)
    name = array.create_volumes(1)[0]["name"]
    array.pause_nodes(*CONTROLLERS)
    fork, fork_nodes = Fork(array), CONTROLLERS + DRIVES[1:]
    fork.start_nodes(*fork_nodes)
    time.sleep(4)
    array.resume_nodes(*CONTROLLERS)
    time.sleep(10)
    deadline = time.monotonic() + 60
    while "fork" not in array.describe_status(CONTROLLERS[0]):
        assert time.monotonic() < deadline, "the fork was not detected"
        time.sleep(1)
    fork.array.kill_nodes(*fork_nodes)
    time.sleep(5)
    if not is_control:
        array.drop_packets(CONTROLLERS[1:], [OBJECT_STORE])
    time.sleep(60)
    client, write_count = NbdClient(name, 0, timeout=15), 0
    with suppress(TimeoutError):
        while write_count < 400:
            client.write_data(write_count % 8 * MIB, os.urandom(MIB))
            write_count += 1
    time.sleep(10)
    stored_size = 0
    for path in (array.directory / OBJECT_STORE).glob("*+strips+*"):
        with suppress(FileNotFoundError):
            stored_size += path.stat().st_size
    print(f"wrote {write_count} MiB; the bucket has {stored_size // MIB} MiB;", array.describe_status(CONTROLLERS[0]))
    return write_count < 400 or stored_size > len(DRIVES) * 16 * MIB


run_main(detect_bug)
