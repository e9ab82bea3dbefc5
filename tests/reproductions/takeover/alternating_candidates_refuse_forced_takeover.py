"""After a power cut that destroys one drive, `force-takeover` is refused if one controller lacks one more drive.

Trigger: all nodes lose power, drive-06 does not return, and controller-0 cannot reach drive-01. Controller-1 reaches 6
intact log devices, and controller-0 reaches 5. The controllers alternate as candidates every 2 s, and each clears its
catalog problem as soon as its peer is active. `status` then says only "takeover has not finished", and the API refuses
the command because it "would bring no shard back".

Expected (LOG8, ST1): `status` advises `force-takeover`, which restores service. --control has no partition.
"""
import json
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until

SAMPLE_COUNT, ATTEMPT_COUNT = 20, 3
DATA = b"x" * 4096


def is_serving(array, controller):
    return (array.get_status(controller) or {}).get("is_serving")


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume_name = next(volume["name"] for volume in array.create_volumes(4) if volume["log_drive_group"] == 0)
    NbdClient(volume_name, 0).write_data(0, DATA)
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    if not is_control:
        array.drop_packets([CONTROLLERS[0]], [DRIVES[1]])
    array.start_nodes(*DRIVES[:6], *DRIVES[7:], *CONTROLLERS)
    time.sleep(10)
    advice_count = 0
    for _ in range(SAMPLE_COUNT):
        advice_count += json.loads(array.run_cli("status", "--json", check=False).stdout)["can_force_takeover"]
        time.sleep(0.3)
    print(f"can_force_takeover was true in {advice_count} of {SAMPLE_COUNT} samples")
    print(array.describe_status(CONTROLLERS[1]))
    for _ in range(ATTEMPT_COUNT):
        result = array.run_cli("controller", "force-takeover", "--accept-data-loss", check=False)
        print(f"force-takeover exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode == 0:
            wait_until(lambda: is_serving(array, CONTROLLERS[1]), 20, "service after force-takeover")
            assert NbdClient(volume_name, 1).read_data(0, len(DATA)) == DATA
            return advice_count < SAMPLE_COUNT // 2
    return True


run_main(detect_bug)
