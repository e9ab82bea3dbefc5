#!/usr/bin/python3
"""While 4 drives of drive group 1 are down, volumes whose logs are on drive group 0 stall, with at most 75% live data.

The volumes of drive group 1 hold 37.5% of the capacity, and are being overwritten when it fails.
The others then write 37.5%.
--control kills only 3 drives, so that the stalled shards still commit roots.
"""
# expected-failure: non-strict
import json
import os
import time

import nbd
from history_support import BASE_PORT, MIB, Array, Client, describe_status, get_group_drives, run_main

VOLUME_MIB = 75


def fill_volumes(volumes, timeout):
    """Returns the latency of each 64 KiB write that is sent within timeout, until one exceeds 10 s."""
    latencies, handles, deadline = [], [nbd.NBD() for _ in volumes], time.monotonic() + timeout
    buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(65536)))
    for handle, volume in zip(handles, volumes):
        handle.connect_uri(f"nbd://127.0.0.1:{BASE_PORT}/{volume}")
    for offset in range(0, VOLUME_MIB * MIB, 65536):
        for handle in handles:
            cookie, start_time = handle.aio_pwrite(buffer, offset), time.monotonic()
            while not handle.aio_command_completed(cookie) and time.monotonic() < min(deadline, start_time + 11):
                handle.poll(100)
            latencies.append(time.monotonic() - start_time)
            if time.monotonic() > deadline or latencies[-1] > 10:
                return latencies
    return latencies


def detect_bug(is_control):
    with Array("drive.data_capacity=80MiB") as array:
        array.run_cli("volume", "create", *(f"volume-{index}" for index in range(8)), "--size", f"{VOLUME_MIB}MiB")
        drive_groups = {shard["shard"]: shard["log_drive_group"] for shard in array.get_status()["shards"]}
        listing = json.loads(array.run_cli("volume", "list", "--json").stdout)
        volumes = [[item["name"] for item in listing if drive_groups[item["shard"]] == index] for index in range(2)]
        fill_volumes(volumes[1], 60)
        writers = [Client(volume, length=65536, interval=0.004, range_size=VOLUME_MIB * MIB) for volume in volumes[1]]
        while min(len(writer.reply_times) for writer in writers) < 2 * VOLUME_MIB * 16:
            time.sleep(0.2)
        array.kill_nodes(*get_group_drives(1)[: 3 if is_control else 4])
        for writer in writers:
            writer.stop_event.set()
        print(array.get_status()["capacity"])
        latencies = fill_volumes(volumes[0], 90)
        status = array.get_status()
        print(f"wrote {len(latencies) // 16} of {4 * VOLUME_MIB} MiB, longest write {max(latencies):.1f} s")
        print(status["capacity"], describe_status(status), sep="\n")
        return max(latencies) > 10


run_main(detect_bug)
