"""Reads stop in a bucket outage with 2 failed drives, because a third drive was briefly late just before the outage.

Trigger: one drive is paused for 0.8 s, less than array.failure_timeout, during flushes. The controller uploads its
strips. The bucket fails before the drive has refilled them. Two other drives of its drive group fail 3 s later.
Expected (docs/outages.md): every block is readable, as only 2 drives have failed. --control omits the pause.
--disconnected starts the writes only after the controllers have reported the paused drive as down.
"""
# variants: --disconnected
import os
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, NbdClient, run_main, wait_until

READ_SIZE, WRITE_SIZE = 16 * KIB, 512 * KIB


def detect_bug(array, is_control):
    array.start("store.flush_age=50ms")
    name = array.create_volumes(1)[0]["name"]
    client, data = NbdClient(name, 0), os.urandom(4 * MIB)
    late_drives = [] if is_control else DRIVES[:1]
    array.pause_nodes(*late_drives)
    if late_drives and "--disconnected" in sys.argv:
        wait_until(lambda: " is down" in array.describe_status(CONTROLLERS[0]), 60, "the paused drive is not down")
    start_time = time.monotonic()
    for offset in range(0, len(data), WRITE_SIZE):
        client.write_data(offset, data[offset:offset + WRITE_SIZE])
        time.sleep(0.06)
    time.sleep(max(0, start_time + 0.8 - time.monotonic()))
    array.kill_nodes(OBJECT_STORE)
    array.resume_nodes(*late_drives)
    time.sleep(3)
    print(array.describe_status(CONTROLLERS[0]))
    array.kill_nodes(*DRIVES[1:3])
    client = NbdClient(name, 0, timeout=15)
    for offset in range(0, len(data), READ_SIZE):
        try:
            assert client.read_data(offset, READ_SIZE) == data[offset:offset + READ_SIZE], f"wrong data at {offset=}"
        except TimeoutError:
            print(f"the read at {offset=} has waited for 15 s")
            return True
    return False


run_main(detect_bug)
