"""Writes stall for the length of a partition in which each controller still reaches 5 of a group's 7 drives.

Trigger: controller-0 is cut off from drive-00 and drive-01, and controller-1 from drive-02 and drive-03, under writes.
Every node runs, the controllers reach each other and the bucket, and either controller could serve every volume alone.
Expected: no volume waits over 10 s for a write. `--control` cuts both controllers off from the same two drives.
Needs root, for a network namespace.
"""
import time

from history_support import Array, Client, run_main


def detect_bug(is_control):
    with Array("drive.data_capacity=32MiB") as array:
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "8MiB")
        writers = [Client(volume, length=65536) for volume in volumes]
        time.sleep(2)
        array.cut_links("controller-0", ["drive-00", "drive-01"])
        array.cut_links("controller-1", ["drive-00", "drive-01"] if is_control else ["drive-02", "drive-03"])
        time.sleep(45)
        stalls, status = [writer.get_longest_stall() for writer in writers], array.get_status()
        print("longest write stall per volume in s:", stalls)
        print(
            "log fill:",
            [round(drive["log_used_bytes"] / drive["log_capacity_bytes"], 2) for drive in status["drives"][:7]],
        )
        print(
            "health:",
            status["health"],
            *(f"\n  {item['description']} -> {item['action']}" for item in status["problems"]),
        )
        start_time = time.monotonic()
        array.kill_nodes("controller-1")
        time.sleep(5)
        print(
            "stalls after controller-1 is killed as well:", [writer.get_longest_stall(start_time) for writer in writers]
        )
        return max(stalls) > 10


run_main(detect_bug)
