"""After a takeover on full logs, reads that wait for the flush stall the reads of the shard's other volumes.

Trigger, with at most two drives out at any time:
1. During an object store outage, pauses of drives fill three logs of drive group 1, including their reserve.
2. One drive and one controller are lost with writes in flight, so the takeover cannot repair the last records.
3. A client reads the range of those writes, times out, and retries on a new connection.

Expected: a 1 MiB read of another volume of that shard, which has never been written, is answered.
--control leaves out step 3.
"""
import contextlib
import os
import re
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
    for _ in range(PAUSE_COUNT):
        send_writes_during_pause()
        array.resume_nodes(FAILING_DRIVE)
        for client in clients:
            client.receive_reply()
        time.sleep(1)
    send_writes_during_pause()
    array.kill_nodes(FAILING_DRIVE, CONTROLLERS[1])
    time.sleep(4)
    match = re.search(r"shards (\d+)[^:]* accept no writes: the logs are full", array.describe_status(CONTROLLERS[0]))
    assert match, "no shard has unrepaired records"
    written_name, other_name = names_by_shard[int(match.group(1))]
    assert is_read_answered(other_name, 0, 5), f"{other_name} is unreadable before step 3"
    for _ in range(0 if is_control else 4):
        is_read_answered(written_name, IN_FLIGHT_OFFSET, 0.5)
    is_answered = is_read_answered(other_name, 0, 11)
    print(f"read of {other_name} within 11 s: {is_answered=}")
    return not is_answered


run_main(detect_bug)
