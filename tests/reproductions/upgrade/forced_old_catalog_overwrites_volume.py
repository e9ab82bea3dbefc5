"""A volume that is created after a forced takeover on old log devices overwrites an existing volume.

Trigger: drive group 0 starts on copies from before `payroll` was created, while the bucket is down. After
`force-takeover`, `scratch` is created and written. Every node then restarts on its current log device, as
docs/recovery.md says.

Expected: only the writes since the forced takeover are lost. Actual: `payroll` holds the data of `scratch`.
--control does not create `scratch`.
"""
import os
import shutil

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, get_drive_names, log_message, run_main,
                             wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    array.create_volumes(1, MIB)
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    payroll, = array.create_volumes(1, MIB, "payroll")
    payroll.fill_range()
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 20)
    array.stop_cluster()
    for path in log_paths:
        os.rename(path, f"{path}.current")
        os.rename(f"{path}.old", path)
    array.start_nodes(*get_drive_names(14), *CONTROLLERS)
    assert wait_until(lambda: array.get_status().get("can_force_takeover"), 20), array.describe_status()
    log_message(array.describe_status(1))
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    assert wait_until(lambda: (shards := array.get_status()["shards"]) and all(shard["owner"] for shard in shards), 20)
    if not IS_CONTROL:
        array.create_volumes(1, MIB, "scratch")[0].fill_range()
    array.stop_cluster()
    for path in log_paths:
        os.rename(f"{path}.current", path)
    array.start_cluster()
    assert array.wait_until_healthy(), array.describe_status()
    difference = payroll.compare_range(0, MIB)
    log_message(f"payroll: {difference}; {array.describe_status()}")
    return difference is not None


run_main(detect_bug)
