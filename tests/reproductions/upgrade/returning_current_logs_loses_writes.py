"""A refused drive group is accepted once a few current log devices are back, and loses acknowledged writes.

Trigger: after a power cut, the drives of drive group 1 start on old copies of their log devices, and are refused.
`status` advises starting the drives on their current log devices. The operator does so, one drive every 2 s.

Expected: once all 7 current log devices are back, every acknowledged write is readable.
--control stops all 7 drives before it starts the first one on its current log device.
"""
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, find_read_failures, get_drive_names,
                             log_message, run_main, wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=30s")
    volumes = array.create_volumes(16, MIB)
    assert array.wait_until_healthy()
    log_paths = {name: array.directory / find_node(array.read_config(), name)["log_path"]
                 for name in get_drive_names(7, 14)}
    time.sleep(3)
    for path in log_paths.values():
        shutil.copy(path, f"{path}.old")
    for volume in volumes:
        volume.write_data(0, os.urandom(4096))
    time.sleep(2.5)
    names = CONTROLLERS + get_drive_names(14)
    for name in names:
        array.signal_node(name)
    assert wait_until(lambda: not any(map(array.get_pid, names)), 10)
    for path in log_paths.values():
        os.rename(path, f"{path}.current")
        os.rename(f"{path}.old", path)
    array.start_nodes(*reversed(names))
    assert wait_until(lambda: "current log devices" in array.describe_status(), 20), array.describe_status()
    log_message(array.describe_status(1))
    if IS_CONTROL:
        array.stop_nodes(*log_paths)
    for name, path in log_paths.items():
        if not IS_CONTROL:
            array.stop_nodes(name)
        os.rename(f"{path}.current", path)
        array.start_nodes(name)
        time.sleep(2)
        log_message(f"{name} is current:", array.describe_status(1))
    array.wait_until_healthy(15)
    failures = find_read_failures(volumes, timeout=10)
    log_message("read failures:", failures)
    log_message(array.describe_status())
    return bool(failures)


run_main(detect_bug)
