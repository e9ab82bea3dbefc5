"""After the advised forced takeover on old log devices, the array deletes the objects of an active hold.

Trigger: drive group 1 is reverted to copies of its log devices from just before `array hold`, without a write since
then. `status` advises `force-takeover`, which loses no write. The volumes are then overwritten.

Expected: the hold stays restorable, or `status` reports its damage. Actual: the hold is listed as active and the array
is healthy, but the objects are deleted.
--control copies the log devices after `array hold`.
"""
import os
import shutil

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, find_read_failures, get_drive_names,
                             log_message, run_main, wait_until)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    volumes = array.create_volumes(8, 2 * MIB)
    for volume in volumes:
        volume.fill_range()
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7, 14)]

    def list_strips():
        return {name for name in os.listdir(array.directory / "object-store") if "+strips+" in name}

    def wait_until_collected():
        strips = None
        while wait_until(lambda: list_strips() != strips, 4):
            strips = list_strips()

    def copy_logs():
        for path in log_paths:
            shutil.copy(path, f"{path}.old")

    def verify_hold():
        return array.run_cli("array", "verify", "--bucket-only", "--hold", hold_name, check=False)

    wait_until_collected()
    copy_logs()
    hold_name = array.run_cli("array", "hold", "weekly").stdout.split()[-1]
    if IS_CONTROL:
        copy_logs()
    array.stop_nodes(*CONTROLLERS, *get_drive_names(7, 14))
    array.start_nodes(*get_drive_names(7, 14), *CONTROLLERS)
    assert array.wait_until_healthy(), array.describe_status()
    array.stop_nodes(*get_drive_names(7, 14))
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes(*get_drive_names(7, 14))
    assert wait_until(lambda: "are old copies" in array.describe_status() and array.get_status()["can_force_takeover"],
                      20), array.describe_status()
    log_message(array.describe_status(1))
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    assert array.wait_until_healthy(), array.describe_status()
    assert not find_read_failures(volumes)
    assert verify_hold().returncode == 0

    for volume in volumes:
        volume.fill_range()
    wait_until_collected()
    result = verify_hold()
    log_message(array.describe_status(), array.get_status()["holds"])
    log_message(f"verification of the hold: exit status {result.returncode}: {result.stderr.strip()}")
    return result.returncode != 0


run_main(detect_bug)
