"""After the advised forced takeover of an old catalog, a new volume holds the data of another volume.

Trigger: during a bucket outage, the log devices of drive group 0 are copied, and volume `payroll` is created on a shard
of drive group 1 and written. After a power cut, drive group 0 starts on the copies, and `status` advises
`force-takeover`. Volume `scratch` is then created.

Expected: `scratch` reads as zeros. Actual: it has the id and the contents of `payroll`.
--control creates `payroll` before the copies are made.
"""
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, get_drive_names, log_message, run_main,
                             wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    first_volume, = array.create_volumes(1, MIB)
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 20)
    array.stop_nodes("object-store")
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    if IS_CONTROL:
        payroll, = array.create_volumes(1, MIB, "payroll")
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    if not IS_CONTROL:
        payroll, = array.create_volumes(1, MIB, "payroll")
    payroll.fill_range()
    first_volume.fill_range()
    time.sleep(3)  # The drives store each drive group's latest change within about 2 s.
    names = CONTROLLERS + get_drive_names(14)
    array.stop_nodes(*names)
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes("object-store", *reversed(names))
    assert wait_until(lambda: "are old copies" in array.describe_status() and array.get_status()["can_force_takeover"],
                      20), array.describe_status()
    log_message(array.describe_status(1))
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    assert array.wait_until_healthy(), array.describe_status()
    scratch, = array.create_volumes(1, MIB, "scratch")
    difference = scratch.compare_range(0, MIB)
    scratch.expected = payroll.expected
    log_message(f"difference from zeros: {difference}; equals payroll: {scratch.compare_range(0, MIB) is None}")
    return difference is not None


run_main(detect_bug)
