"""`status` advises `array adopt-bucket`, but the command fails while one drive of drive group 1 is down.

Trigger: the move to an empty bucket of docs/operations.md, in which drive-09 does not start again.

Expected: the advised command succeeds, or its error names the drive. Actual: "the catalog is unavailable ... the change
may have been applied", at each repetition, and no volume is served.
--control starts every drive.
"""
import shutil

from upgrade_support import CONTROLLERS, IS_CONTROL, Array, get_drive_names, log_message, run_main, wait_until
from upgrade_support import write_config


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    assert array.wait_until_healthy()
    array.stop_cluster()
    shutil.rmtree(array.directory / "object-store")
    config = array.read_config()
    config["object_store"]["bucket"] = "second-bucket"
    write_config(array.config_path, config)
    drive_names = [name for name in get_drive_names(14) if IS_CONTROL or name != "drive-09"]
    array.start_nodes("object-store", *drive_names, *CONTROLLERS)
    assert wait_until(lambda: array.get_status().get("can_force_takeover"), 20), array.describe_status()
    is_advised = "adopt-bucket" in array.describe_status(100)
    for _ in range(2):
        result = array.run_cli("array", "adopt-bucket", check=False)
        log_message(f"is_advised={is_advised} exit status {result.returncode}: {result.stderr.strip()}")
        if result.returncode == 0:
            return False
    return is_advised and "drive-09" not in result.stderr


run_main(detect_bug)
