"""After a takeover on full logs, reads of the blocks that were being written wait for the bucket.

Trigger, with at most two drives out at any time:
1. During an object store outage, pauses of drives fill three logs of drive group 1.
2. Further pauses use up the part of their reserve that owners may use.
3. One drive and one controller are lost with writes in flight, which the takeover must repair.

Expected: every volume of that drive group answers a read of the range of those writes.
--control leaves out step 2.
"""
import contextlib
import os
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, NbdClient, run_main

GROUP = DRIVES[7:]
FAILING_DRIVE = GROUP[0]
PAUSE_COUNT = 5
IN_FLIGHT_OFFSET = 512 * MIB


def get_min_log_fill(array):
    drives = array.get_status(CONTROLLERS[0])["drives"][11:]
    return min(drive["log_used_bytes"] / drive["log_capacity_bytes"] for drive in drives)


def is_read_answered(name, offset, timeout):
    with contextlib.closing(NbdClient(name, 0, timeout)) as client, contextlib.suppress(TimeoutError):
        client.read_data(offset, MIB)
        return True
    return False


def detect_bug(array, is_control):
    array.start("log.device_size=128MiB")
    names_by_shard = {}
    for volume in array.create_volumes(16):
        if volume["log_drive_group"] == 1:
            names_by_shard.setdefault(volume["shard"], []).append(volume["name"])
    clients = [NbdClient(names[0], 0, timeout=20) for names in names_by_shard.values()]

    def send_writes_during_pause():
        array.pause_nodes(FAILING_DRIVE)
        for client in clients:
            client.send_request(client.WRITE, IN_FLIGHT_OFFSET, MIB, os.urandom(MIB))
        time.sleep(2)

    array.pause_nodes(OBJECT_STORE)
    offset = 0
    for paused_drives, fill in [(GROUP[0:2], 0.44), (GROUP[2:4], 0.86), ([], 0.9965)]:
        array.pause_nodes(*paused_drives)
        time.sleep(1.5)
        while get_min_log_fill(array) < fill:
            for client in clients:
                client.write_data(offset, os.urandom(256 * KIB))
            offset += 256 * KIB
            time.sleep(0.03)
        array.resume_nodes(*paused_drives)
        time.sleep(1)
    for _ in range(0 if is_control else PAUSE_COUNT):
        send_writes_during_pause()
        array.resume_nodes(FAILING_DRIVE)
        for client in clients:
            client.receive_reply()
        time.sleep(1)
    send_writes_during_pause()
    array.kill_nodes(FAILING_DRIVE, CONTROLLERS[1])
    time.sleep(4)
    print(array.describe_status(CONTROLLERS[0]))
    return not all(is_read_answered(name, IN_FLIGHT_OFFSET, 5) for names in names_by_shard.values() for name in names)


run_main(detect_bug)
