"""Blank drives that are not in the array count as the 3 drives that show a restarted drive group to be current.

Trigger: 7 new drives are listed in the file and run, and `array expand` has not been run. After a power cut, drive
group 0 starts on old copies of its log devices, and drive group 1, which stores the evidence, starts later. Nothing was
flushed since the copies.

Expected: drive group 0 is refused, or every acknowledged write is readable.
--control has no new drives.
"""
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, find_read_failures, get_drive_names,
                             log_message, run_main, wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=30s")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:  # The first connection changes the catalog.
        volume.write_data(0, os.urandom(4096))
    assert array.wait_until_healthy()
    if not IS_CONTROL:
        array.start_cluster(drive_count=21)
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    time.sleep(3)
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    for volume in volumes:
        volume.write_data(0, os.urandom(4096))
    time.sleep(2.5)
    names = CONTROLLERS + get_drive_names(14)
    for name in names:
        array.signal_node(name)
    assert wait_until(lambda: not any(map(array.get_pid, names)), 10)
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes(*CONTROLLERS, *get_drive_names(7))

    def has_verdict():
        status = array.get_status()
        owned_count = sum(shard["owner"] is not None for shard in status.get("shards", []))
        return status.get("can_force_takeover") or owned_count >= 4

    assert wait_until(has_verdict, 20), array.describe_status()
    array.start_nodes(*get_drive_names(7, 14))
    failures = find_read_failures(volumes, timeout=5)
    wrong_reads = {name: failure for name, failure in failures.items() if "at offset" in failure}
    log_message("wrong reads:", wrong_reads)
    log_message(array.describe_status(2))
    return bool(wrong_reads)


run_main(detect_bug)
