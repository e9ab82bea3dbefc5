"""In a constant partition, the leader stands by every few seconds for a peer that can never acquire the catalog.

Trigger: one controller (the follower) loses drive-00 and drive-03. The leader then loses its peer, drive-01 and three
drives of drive group 1, and drive-01 restarts. The leader can serve drive group 0. The follower reaches 5 drives of
each group and so is eligible, but only 4 members of the catalog.

Expected (LOG5): one stable owner, so the volumes of drive group 0 keep their connections and take writes.
--control does not restart drive-01.
"""
import threading
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main

SETTLING_SECONDS, OBSERVATION_SECONDS = 12, 30


def write_blocks(volume_name, controller_index, write_times, reset_times):
    while True:
        client = None
        try:
            client = NbdClient(volume_name, controller_index, timeout=1)
            while True:
                client.write_data(0, b"x" * 4096)
                write_times.append(time.monotonic())
                time.sleep(0.05)
        except OSError:
            if client:
                reset_times.append(time.monotonic())
            time.sleep(0.05)


def count_datasets(array):
    return sum(array.read_log(name).count("leading view") for name in CONTROLLERS)


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume_name = next(volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 0)
    leader_index = [entry["is_leader"] for entry in array.get_status(CONTROLLERS[0])["controllers"]].index(True)
    leader, follower = CONTROLLERS[leader_index], CONTROLLERS[1 - leader_index]
    write_times, reset_times = [], []
    for index in range(2):
        threading.Thread(target=write_blocks, args=(volume_name, index, write_times, reset_times), daemon=True).start()
    array.drop_packets([follower], [DRIVES[0], DRIVES[3]])
    time.sleep(3)
    array.drop_packets([leader], [follower, DRIVES[1], *DRIVES[11:]])
    if not is_control:
        array.kill_nodes(DRIVES[1])
        array.start_nodes(DRIVES[1])
    time.sleep(SETTLING_SECONDS)
    dataset_count, start_time = count_datasets(array), time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    dataset_count = count_datasets(array) - dataset_count
    times = [start_time, *(value for value in write_times if value > start_time), time.monotonic()]
    stall_seconds = sum(later - earlier for earlier, later in zip(times, times[1:]) if later - earlier > 0.5)
    print(f"in {OBSERVATION_SECONDS} s: new views={dataset_count}, lost connections="
          f"{sum(value > start_time for value in reset_times)}, {volume_name} took no write for {stall_seconds:.1f} s")
    return dataset_count > 1


run_main(detect_bug)
