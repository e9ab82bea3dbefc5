"""A controller that gets shards while large packets to the drives are dropped never yields, and stalls them for good.

Trigger: under write load, controller-1 is replaced by one whose path to the drives drops packets of over 1500 bytes, as
with a wrong MTU. Heartbeats and fences are small, so it joins, and takes over half of the shards with a few unflushed
records. controller-0 and all drives are healthy.

Expected: it yields, and no volume goes without an acknowledged write for 10 s.
--control starts the same packet loss after the failback has finished.
"""
import os
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main

OBSERVATION_SECONDS = 45


def run_writer(volume_name, offset, acknowledgment_times):
    """Writes through controller-0, which has no fault."""
    try:
        client = NbdClient(volume_name, 0, timeout=120)
        while True:
            client.write_data(offset, os.urandom(8192))
            acknowledgment_times[volume_name] = time.monotonic()
            time.sleep(0.002)
    except OSError:
        pass


def detect_bug(array, is_control):
    array.start("injection.object_latency=30ms", use_namespace=True)
    volumes = array.create_volumes(4)
    acknowledgment_times = {volume["name"]: time.monotonic() for volume in volumes}
    for volume in volumes:
        threading.Thread(target=run_writer, args=(volume["name"], 0, acknowledgment_times), daemon=True).start()
    array.kill_nodes(CONTROLLERS[1])
    time.sleep(2)
    if is_control:
        array.start_nodes(CONTROLLERS[1])
        array.wait_until_healthy()
        time.sleep(2)
    array.drop_packets(CONTROLLERS[1:], DRIVES, action="meta length > 1500 drop")
    if not is_control:
        array.start_nodes(CONTROLLERS[1])

    longest_stalls = dict.fromkeys(acknowledgment_times, 0)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.1)
        for name, acknowledgment_time in acknowledgment_times.items():
            longest_stalls[name] = max(longest_stalls[name], round(time.monotonic() - acknowledgment_time, 1))
    for volume in volumes:
        print(f"{volume['name']}, normally on {volume['owner']}: longest stall {longest_stalls[volume['name']]} s")
    print(array.describe_status(CONTROLLERS[0]))
    entry = array.get_status(CONTROLLERS[0])["controllers"][1]
    print({key: entry[key] for key in ["name", "state", "replay_remaining_bytes", "late_percentage"]})
    return max(longest_stalls.values()) > 10


run_main(detect_bug)
