"""The data of a volume that a forced takeover has lost from the catalog keeps its space.

Trigger: as in forced_old_catalog_reuses_volume_id.py.

Expected: the space of volume `payroll` is freed.
--control creates `payroll` before the copies are made, and deletes it.
"""
# expected-failure: strict
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, get_drive_names, log_message, run_main,
                             wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    first_volume, = array.create_volumes(1, MIB)
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 20)
    array.stop_nodes("object-store")
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    if IS_CONTROL:
        payroll, = array.create_volumes(1, 16 * MIB, "payroll")
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    if not IS_CONTROL:
        payroll, = array.create_volumes(1, 16 * MIB, "payroll")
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
    if IS_CONTROL:
        array.run_cli("volume", "delete", payroll.name, "--force")
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 30)
    return not wait_until(lambda: array.get_status()["capacity"]["used_bytes"] < 8 * MIB, 10)


run_main(detect_bug)
