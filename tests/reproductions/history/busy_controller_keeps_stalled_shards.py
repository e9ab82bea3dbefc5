"""A controller that cannot append to one drive group keeps those shards for good if its other shards are busy.

Trigger: the links between controller-0 and the drives of group 0 drop packets over 1500 bytes (an MTU mismatch), while
its volumes on group 1 serve over 2,000 requests/s. controller-1 has no fault. Expected: controller-0 yields, and no
volume waits over 10 s for a write. `--control` leaves out the load on the other volumes. Needs root, for a network
namespace, and fio.
"""
import collections
import json
import subprocess
import time

from history_support import BASE_PORT, Array, Client, describe_status, get_group_drives, run_main


def detect_bug(is_control):
    with Array("drive.data_capacity=32MiB") as array:
        array.run_cli("volume", "create", *(f"volume-{index}" for index in range(8)), "--size", "8MiB")
        volumes, shards = json.loads(array.run_cli("volume", "list", "--json").stdout), array.get_status()["shards"]
        busy_volume = next(
            volume["name"]
            for volume in volumes
            if volume["owner"] == "controller-0" and shards[volume["shard"]]["log_drive_group"] == 1
        )
        load = subprocess.Popen(
            [
                "fio",
                "--name=load",
                "--thread",
                "--ioengine=nbd",
                "--rw=randread",
                "--iodepth=8",
                "--time_based",
                f"--uri=nbd://127.0.0.1:{BASE_PORT}/{busy_volume}",
                "--runtime=60",
                f"--rate_iops={1 if is_control else 5000}",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            writers = [Client(volume["name"], interval=0.05, controller_index=1) for volume in volumes]
            time.sleep(3)
            assert load.poll() is None, f"fio exited with {load.returncode}"
            array.cut_links("controller-0", get_group_drives(0), "meta length > 1500 drop")
            health_counts, deadline = collections.Counter(), time.monotonic() + 25
            while time.monotonic() < deadline:
                health_counts[(array.get_controller_status(1) or {}).get("health")] += 1
                time.sleep(0.25)
            stalls = [writer.get_longest_stall() for writer in writers]
        finally:
            load.kill()
            load.wait()
        print("longest write stall per volume in s:", stalls)
        print("status samples:", dict(health_counts), "last:", describe_status(array.get_status()))
        return max(stalls) > 10


run_main(detect_bug)
