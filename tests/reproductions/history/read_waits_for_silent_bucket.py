"""While the bucket is silent, a 200 ms pause of one drive makes reads wait for object_store.request_timeout (15 s) or
longer.

Trigger: the bucket accepts connections and does not answer, two drives of a group are down, and a third pauses for 200
ms, which is less than array.failure_timeout. Expected: every read returns soon after that drive resumes, and within 10
s. With `--packet-loss` no drive fails; instead controller-0 loses its packets to the drives for 600 ms. `--control`
leaves the bucket running. Needs root, for a network namespace.
"""
import os
import sys
import time

import nbd
from history_support import BASE_PORT, BUCKET, MIB, Array, Client, run_main


def detect_bug(is_control):
    with Array("store.flush_age=200ms", "log.device_size=32MiB") as array:
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "8MiB")
        for volume in volumes:
            handle = nbd.NBD()
            handle.connect_uri(f"nbd://127.0.0.1:{BASE_PORT}/{volume}")
            handle.pwrite(os.urandom(8 * MIB), 0)
        time.sleep(3)
        assert array.wait_until_redundant(30), "the array is not redundant 30 s after the writes"
        readers = [
            Client(
                volume,
                "read",
                interval=0.05 + 0.1 * index * ("--packet-loss" in sys.argv),
                controller_index=index % 2,
                timeout=60,
            )
            for volume in volumes
            for index in range(8)
        ]
        if not is_control:
            array.pause_nodes(BUCKET)
        if "--packet-loss" in sys.argv:
            array.cut_links("controller-0", array.get_drives())
            time.sleep(0.6)
            array.restore_links()
        else:
            array.kill_nodes("drive-00", "drive-01")
            time.sleep(2)
            array.pause_nodes("drive-02")
            time.sleep(0.2)
            array.resume_nodes("drive-02")
        time.sleep(25)
        stalls = sorted((reader.get_longest_stall() for reader in readers), reverse=True)
        print(f"longest reads of {len(readers)} readers in s:", stalls[:20])
        return stalls[0] > 10


run_main(detect_bug)
