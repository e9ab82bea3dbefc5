"""Drives whose uploads hang while their empty probes succeed are never bypassed, so flush and then all writes stall.

Trigger: the links between 4 drives of one group and the bucket drop packets over 1500 bytes (an MTU mismatch), under
writes. Both controllers and the other 10 drives reach the bucket. Expected: the controllers upload those strips, and no
volume waits over 10 s for a write. `--control` drops all packets on those links, which the probes detect. Needs root,
for a network namespace.
"""
import time

from history_support import BUCKET, Array, Client, describe_status, get_group_drives, run_main


def detect_bug(is_control):
    with Array("drive.data_capacity=64MiB") as array:
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "8MiB")
        writers = [Client(volume, length=65536) for volume in volumes]
        time.sleep(2)
        array.cut_links(BUCKET, get_group_drives(0)[:4], "drop" if is_control else "meta length > 1500 drop")
        for _ in range(2):
            start_time = time.monotonic()
            time.sleep(30)
            print(
                "longest write stall per volume in these 30 s:",
                [writer.get_longest_stall(start_time) for writer in writers],
            )
        print(describe_status(array.get_status()))
        return max(writer.get_longest_stall() for writer in writers) > 10


run_main(detect_bug)
