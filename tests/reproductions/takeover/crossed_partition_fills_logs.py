"""Each controller loses two different drives of a drive group. Their logs are never trimmed, and all writes stall.

Trigger: controller-0 cannot reach drive-00 and drive-01, and controller-1 cannot reach drive-02 and drive-03. Every
node runs, each controller reaches 5 members and the bucket, and flush works. Clients write about 3 MB/s to each of two
volumes.

Expected: writes continue, if necessary on one controller.
--control cuts the same two drives from both controllers.
"""
import os
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, KIB, NbdClient, run_main

OBSERVATION_SECONDS = 70


def run_writer(volume_name, acknowledgment_times):
    """Changes to the other controller after an error or 3 s of silence."""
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
    volumes = [volume for volume in array.create_volumes(4) if volume["log_drive_group"] == 0]
    acknowledgment_times = {volume["name"]: time.monotonic() for volume in volumes}
    for volume in volumes:
        threading.Thread(target=run_writer, args=(volume["name"], acknowledgment_times), daemon=True).start()
    time.sleep(1)
    array.drop_packets(CONTROLLERS[:1], DRIVES[:2])
    array.drop_packets(CONTROLLERS[1:], DRIVES[:2] if is_control else DRIVES[2:4])

    longest_stall = 0
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.1)
        longest_stall = max(longest_stall, time.monotonic() - min(acknowledgment_times.values()))
    print(f"longest stall: {longest_stall:.1f} s")
    for controller in CONTROLLERS:
        status = array.get_status(controller)
        print(
            "log fill:",
            [round(drive["log_used_bytes"] / drive["log_capacity_bytes"], 2) for drive in status["drives"][:7]],
            "unflushed_bytes:",
            sum(shard["unflushed_bytes"] for shard in status["shards"]),
        )
        print(array.describe_status(controller))
    return longest_stall > 10


run_main(detect_bug)
