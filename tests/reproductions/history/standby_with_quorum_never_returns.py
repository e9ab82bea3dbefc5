"""Drive group 0 stays offline although the controller in standby reaches all of its drives.

Trigger: each controller lacks 3 drives of drive group 1. controller-1 lacks the bucket and its peer, controller-0 lacks
2 drives of drive group 0, and a third one restarts. --swap exchanges the controllers; --delay restarts it after 3 s.
Expected: a controller serves drive group 0. --control restarts no drive.
"""
import json
import sys
import time

from history_support import BUCKET, CONTROLLERS, Array, Client, describe_status, get_group_drives, run_main


def detect_bug(is_control):
    first, second = CONTROLLERS if "--swap" in sys.argv else CONTROLLERS[::-1]
    drives, other_drives = get_group_drives(0), get_group_drives(1)
    with Array("log.device_size=32MiB", "store.flush_age=1s") as array:
        array.run_cli("volume", "create", *(f"volume-{index}" for index in range(8)), "--size", "8MiB")
        status = array.get_status()
        print("leader:", [entry["name"] for entry in status["controllers"] if entry["is_leader"]])
        volumes = json.loads(array.run_cli("volume", "list", "--json").stdout)
        clients = [Client(volume["name"], interval=0.1, timeout=1) for volume in volumes
                   if status["shards"][volume["shard"]]["log_drive_group"] == 0]
        time.sleep(3)
        array.cut_links(first, other_drives[:3])
        array.cut_links(second, other_drives[4:])
        array.cut_links(first, [BUCKET, second])
        array.cut_links(second, drives[:2])
        if not is_control:
            array.kill_nodes(drives[6])
            time.sleep(3 if "--delay" in sys.argv else 0)
            array.start_nodes(drives[6])
        time.sleep(30)
        stalls = [client.get_longest_stall() for client in clients]
        print(f"{stalls=}", describe_status(array.get_status()))
        return max(stalls) > 20


run_main(detect_bug)
