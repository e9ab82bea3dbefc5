"""A controller that cannot read an inherited log keeps its shards, and writes stall beside a faultless peer.

Trigger: clients write about 3 MB/s to each of 8 volumes. New connections of controller-1 to the drives fail, as with a
full conntrack table, while its open ones work. controller-0 is killed, and starts again 1 s later.

Expected: the shards move to controller-0, which has no fault, and no write waits for over 10 s.
--control drops nothing. Needs root, for a network namespace.
"""
import os
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main

OBSERVATION_SECONDS = 40


def run_writer(volume_name, acknowledgment_times):
    for attempt in range(10**6):
        try:
            client = NbdClient(volume_name, attempt % 2, timeout=3)
            while True:
                client.write_data(0, os.urandom(64 * KIB))
                acknowledgment_times[volume_name] = time.monotonic()
                time.sleep(0.02)
        except OSError:
            time.sleep(0.1)


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    acknowledgment_times = {volume["name"]: time.monotonic() for volume in array.create_volumes(8)}
    for name in acknowledgment_times:
        threading.Thread(target=run_writer, args=(name, acknowledgment_times), daemon=True).start()
    time.sleep(2)
    if not is_control:
        array.drop_packets(CONTROLLERS[1:], DRIVES, is_symmetric=False, action="tcp flags syn drop")
    array.kill_nodes(CONTROLLERS[0])
    time.sleep(1)
    array.start_nodes(CONTROLLERS[0])

    longest_stall = 0
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.1)
        longest_stall = max(longest_stall, time.monotonic() - min(acknowledgment_times.values()))
    stalled_count = sum(time.monotonic() - value > 10 for value in acknowledgment_times.values())
    print(f"longest stall: {longest_stall:.1f} s; volumes that are still stalled: {stalled_count}")
    print(array.describe_status(CONTROLLERS[0]))
    return longest_stall > 10


run_main(detect_bug)
