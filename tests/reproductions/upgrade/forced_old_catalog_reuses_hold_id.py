"""After the advised forced takeover of an old catalog, a new hold restores the data of an earlier, lost hold.

Trigger: the log devices of drive group 0 are copied, and hold `monday` is created. Later root copies are lost.
After a power cut, drive group 0 starts on the copies, and `status` advises `force-takeover`. All volumes are then
overwritten, and hold `tuesday` is created, verified and restored.

Expected: the restore has every write that was acknowledged before `array hold tuesday`.
--control does not create `monday`, and creates a host instead.
"""
import os
import shutil
import signal
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, find_read_failures, get_drive_names,
                             log_message, run_main, wait_until)


def list_unheld_states(array):
    return [path for name in ["roots", "points"] for path in array.directory.glob(f"object-store/[0-9a-f]*+{name}+*")]


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:
        volume.fill_range()
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 20)
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    array.stop_nodes("object-store")  # Events change the catalog, and no root copy may be newer than the log copies.
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    names = CONTROLLERS + get_drive_names(14)
    old_objects = {path: path.read_bytes() for path in list_unheld_states(array)}
    array.start_nodes("object-store")
    array.run_cli(*(["host", "add", "db", "--address", "192.0.2.5"] if IS_CONTROL else ["array", "hold", "monday"]))
    time.sleep(3)  # The drives store each drive group's latest change within about 2 s.
    for name in names:
        array.signal_node(name, signal.SIGKILL)
    array.stop_nodes(*names, "object-store")
    for path in list_unheld_states(array):
        path.unlink()
    for path, data in old_objects.items():
        path.write_bytes(data)
    array.start_nodes("object-store")
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes(*reversed(names))
    assert wait_until(lambda: "are old copies" in array.describe_status() and array.get_status()["can_force_takeover"],
                      20), array.describe_status()
    log_message(array.describe_status(1))
    array.run_cli("controller", "force-takeover", "--accept-data-loss")
    assert array.wait_until_healthy(), array.describe_status()
    for volume in volumes:
        volume.fill_range()
    hold_name = array.run_cli("array", "hold", "tuesday").stdout.split()[-1]
    log_message(array.run_cli("array", "verify", "--bucket-only", "--hold", hold_name).stdout, array.describe_status())
    array.stop_nodes(*names)
    array.start_nodes(*get_drive_names(14), options=["--wipe"])
    options = ["--replace-source", "--config", array.config_path, "--hold", hold_name]
    log_message(array.run_binary("array", "restore", *options).stdout)
    array.start_nodes(*CONTROLLERS)
    failures = find_read_failures(volumes)
    log_message(f"volumes that lack acknowledged writes: {failures}")
    return any("wrong data" in failure for failure in failures.values())


run_main(detect_bug)
