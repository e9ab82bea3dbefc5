"""Drive group 0 serves from old log devices if drive group 1, which stores the evidence, starts a few seconds later.

Trigger: after a power cut, the controllers start, then drive group 0 on old copies of its log devices, and 3 s later
drive group 1 on its current ones. Nothing was flushed since the copies.

Expected: drive group 0 is refused, or every acknowledged write is readable.
--control starts drive group 1 first.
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
    drive_groups = [get_drive_names(7), get_drive_names(7, 14)]
    array.start_nodes(*CONTROLLERS)
    for drive_names in reversed(drive_groups) if IS_CONTROL else drive_groups:
        array.start_nodes(*drive_names)
        time.sleep(3)
    failures = find_read_failures(volumes, timeout=5)
    wrong_reads = {name: failure for name, failure in failures.items() if "at offset" in failure}
    log_message("wrong reads:", wrong_reads)
    log_message(array.describe_status(2))
    return bool(wrong_reads)


run_main(detect_bug)
