"""An impaired link between the controllers makes shard ownership change every two seconds, without backoff.

Trigger: the link between the controllers drops packets of over 1500 bytes (or, with --loss, 20% of all packets), while
a client of controller-0 writes to a volume whose preferred owner is controller-1. Both reach every drive.

Expected: one stable owner. controller-1 stays on standby, or at least rejoins with a growing delay.
--control cuts the link completely.
"""
import os
import sys
import time

from takeover_support import CONTROLLERS, NbdClient, run_main

OBSERVATION_SECONDS = 40
MAX_VIEW_COUNT = 5  # A backoff of 3, 6, 12 and 24 s, as for a slow controller, stays within this.


def count_datasets(array):
    return sum(array.read_log(name).count("leading view") for name in CONTROLLERS)


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume = next(volume for volume in array.create_volumes(4) if volume["owner"] == CONTROLLERS[1])
    client = NbdClient(volume["name"], 0)
    initial_view_count = count_datasets(array)
    condition = "" if is_control else "numgen random mod 100 < 20" if "--loss" in sys.argv else "meta length > 1500"
    array.drop_packets(CONTROLLERS[:1], CONTROLLERS[1:], action=f"{condition} drop")
    latencies = []
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        client.write_data(0, os.urandom(4096))
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.005)
    dataset_count = count_datasets(array) - initial_view_count
    stalls = [latency for latency in latencies if latency > 0.5]
    print(f"dataset_count={dataset_count} write_count={len(latencies)}; {len(stalls)} stalls took {sum(stalls):.1f} s")
    return dataset_count > MAX_VIEW_COUNT


run_main(detect_bug)
