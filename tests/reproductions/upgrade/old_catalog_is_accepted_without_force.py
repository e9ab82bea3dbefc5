"""An old catalog is accepted silently: a written volume disappears, and the next new volume has its data.

Trigger: during a bucket outage and within 1 s, a volume of drive group 0 is written, that group's log devices are
copied, and volume `payroll` is created in drive group 1. `payroll` is written, and 8 s later the power is cut. Drive
group 0 starts on the copies, while drive group 1 is current and the bucket answers.

Expected: drive group 0 is refused, because the controllers store its latest change on the drives of every group.
--control omits the write before the copies.
"""
import os
import shutil
import time

from upgrade_support import (CONTROLLERS, IS_CONTROL, MIB, Array, find_node, get_drive_names, log_message, run_main,
                             wait_until)


def wait_for_progress_sample(array, volume):
    """Writes to `volume`, and returns once an idle drive of drive group 1 has stored a new superblock."""
    def read_superblocks():
        with open(path, "rb") as log_file:
            return log_file.read(MIB)

    path = array.directory / find_node(array.read_config(), "drive-07")["log_path"]
    volume.fill_range(0, 4096)
    superblocks = read_superblocks()
    assert wait_until(lambda: read_superblocks() != superblocks, 10, interval=0.01), "no sample within 10 s"


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    first_volume, = array.create_volumes(1, MIB)
    assert wait_until(lambda: array.get_status()["object_store"]["lag_seconds"] == 0, 20)
    array.stop_nodes("object-store")
    log_paths = [array.directory / find_node(array.read_config(), name)["log_path"] for name in get_drive_names(7)]
    for _ in range(2):
        wait_for_progress_sample(array, first_volume)
    time.sleep(0.75)  # The drive stores a sample late. The next steps must fall between two samples.
    if not IS_CONTROL:
        first_volume.fill_range(0, 4096)
    for path in log_paths:
        shutil.copy(path, f"{path}.old")
    payroll, = array.create_volumes(1, MIB, "payroll")
    payroll.fill_range()
    time.sleep(8)  # The drives store each drive group's latest change within about 2 s.
    names = CONTROLLERS + get_drive_names(14)
    for name in names:
        array.signal_node(name)
    array.stop_nodes(*names)
    for path in log_paths:
        os.rename(f"{path}.old", path)
    array.start_nodes("object-store", *reversed(names))
    assert wait_until(lambda: any(map(array.describe_status().count, ["are old copies", "health=healthy"])), 30)
    log_message(status := array.describe_status(1))
    if "are old copies" in status:
        return False
    is_listed = "payroll" in array.run_cli("volume", "list").stdout
    scratch, = array.create_volumes(1, MIB, "scratch")
    scratch.expected = payroll.expected
    log_message(f"payroll is listed: {is_listed}; scratch has its data: {scratch.compare_range(0, MIB) is None}")
    return not is_listed


run_main(detect_bug)
