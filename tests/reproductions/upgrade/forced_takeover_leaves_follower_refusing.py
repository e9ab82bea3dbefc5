"""The advised forced takeover of old log devices in drive group 0 brings back only the leader's shards.

Trigger: after a power cut, drive group 0 starts on old copies of its log devices, and is refused. The operator runs
`controller force-takeover --accept-data-loss`, as `status` advises, and the command succeeds.

Expected: every volume serves within 15 s.
--control uses the old copies in drive group 1.
"""
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, find_read_failures, get_drive_names,
                             log_message, run_main, wait_until)


def force_and_list_offline_volumes(array, volumes):
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    return [name for name, failure in find_read_failures(volumes, timeout=15).items() if "at offset" not in failure]


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=30s")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:  # The first connection changes the catalog.
        volume.write_data(0, os.urandom(4096))
    assert array.wait_until_healthy()
    reverted_drives = get_drive_names(7, 14) if IS_CONTROL else get_drive_names(7)
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in reverted_drives]
    time.sleep(3)
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    for volume in volumes:
        volume.write_data(0, os.urandom(4096))
    time.sleep(2.5)
    names = get_drive_names(14) + CONTROLLERS
    for name in names:
        array.signal_node(name)
    assert wait_until(lambda: not any(map(array.get_pid, names)), 10)
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes(*names)
    assert wait_until(lambda: "are old copies, which lack" in array.describe_status(), 20), array.describe_status()
    time.sleep(3)
    offline_volumes = force_and_list_offline_volumes(array, volumes)
    log_message("offline after the command:", offline_volumes, array.describe_status(1))
    if offline_volumes:
        log_message("offline after a second command:", force_and_list_offline_volumes(array, volumes))
    return bool(offline_volumes)


run_main(detect_bug)
