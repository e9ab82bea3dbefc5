"""Resends use up the log reserve, and a takeover then never finishes, even after every node and the bucket are back.

Trigger, with at most two drives out at any time:
1. During an object store outage, two pairs of drives of drive group 1 are paused in turn. The other three logs
   therefore fill first, and writes continue on four.
2. One of those four drives is paused a few times for 2 s, with writes in flight.
3. That drive and one controller are lost. The object store returns, and both nodes are replaced.

Expected: every volume serves again, with every acknowledged write.
--control leaves out step 2.
"""
import os
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, NbdClient, run_main

GROUP = DRIVES[7:]
FAILING_DRIVE = GROUP[0]
MAX_PAUSE_COUNT = 8


def get_log_fills(array):
    drives = array.get_status(CONTROLLERS[0])["drives"][7:]
    return [round(drive["log_used_bytes"] / drive["log_capacity_bytes"], 3) for drive in drives]


def detect_bug(array, is_control):
    array.start("log.device_size=128MiB")
    names = [volume["name"] for volume in array.create_volumes(8) if volume["log_drive_group"] == 1]
    clients = {name: NbdClient(name, 0, timeout=20) for name in names}
    contents = {name: bytearray() for name in names}

    def write_until_fill(fill):
        for _ in range(400):
            if min(get_log_fills(array)[4:]) >= fill:
                return
            for name, client in clients.items():
                data = os.urandom(256 * KIB)
                client.write_data(len(contents[name]), data)
                contents[name] += data
            time.sleep(0.03)
        raise AssertionError(f"the logs did not reach fill={fill}")

    def send_writes_during_pause():
        array.pause_nodes(FAILING_DRIVE)
        for client in clients.values():
            client.send_request(client.WRITE, 512 * MIB, MIB, os.urandom(MIB))
        time.sleep(2)

    array.pause_nodes(OBJECT_STORE)
    for paused_drives, fill in [(GROUP[0:2], 0.44), (GROUP[2:4], 0.86), ([], 0.997)]:
        array.pause_nodes(*paused_drives)
        time.sleep(1.5)
        write_until_fill(fill)
        array.resume_nodes(*paused_drives)
        time.sleep(1)
    print("log fills after step 1:", get_log_fills(array))

    for _ in range(0 if is_control else MAX_PAUSE_COUNT):
        previous_fills = get_log_fills(array)
        send_writes_during_pause()
        array.resume_nodes(FAILING_DRIVE)
        for client in clients.values():
            client.receive_reply()
        time.sleep(1)
        print("log fills after a pause:", get_log_fills(array))
        if get_log_fills(array)[4:] == previous_fills[4:]:
            break
    print("tolerable_failures:", array.get_status(CONTROLLERS[0])["tolerable_failures"])

    send_writes_during_pause()
    array.kill_nodes(FAILING_DRIVE, CONTROLLERS[1])
    array.wipe_drives(FAILING_DRIVE)
    time.sleep(1)
    array.resume_nodes(OBJECT_STORE)
    array.start_nodes(FAILING_DRIVE, CONTROLLERS[1])

    start_time = time.monotonic()
    while contents and time.monotonic() - start_time < 60:
        for name, expected in list(contents.items()):
            try:
                client = NbdClient(name, 0, timeout=3)
                actual = b"".join(client.read_data(offset, 256 * KIB) for offset in range(0, len(expected), 256 * KIB))
            except OSError:
                time.sleep(0.2)
                continue
            if actual != expected:
                print(f"{name} has wrong data")
                return True
            del contents[name]
    print(f"unreadable {time.monotonic() - start_time:.0f} s after everything returned: {list(contents)}")
    print("log fills:", get_log_fills(array))
    print(array.describe_status(CONTROLLERS[0]))
    return bool(contents)


run_main(detect_bug)
