"""`drive replace` prints "is replaced and refilled", and exits 0, when the old drive returns with its old log device.

Trigger: drive-03 is paused, and both controllers restart, as in a rolling restart. The operator starts `drive replace`.
The old drive then resumes. No replacement is started.
Expected: the command keeps waiting for a blank log device. --control omits the restart of the controllers.
"""
import subprocess
import time

from takeover_support import BINARY, CONTROLLERS, run_main, wait_until


def get_drive(array):
    return (array.get_status(CONTROLLERS[0]) or {"drives": [{}] * 4})["drives"][3]


def detect_bug(array, is_control):
    array.start()
    array.kill_nodes("drive-03")  # Its process must be the one that formatted the device, as after `array create`.
    array.wipe_drives("drive-03")
    array.start_nodes("drive-03")
    time.sleep(1)
    array.wait_until_healthy()
    old_log_id = get_drive(array)["log_id"]
    array.pause_nodes("drive-03")
    for name in [] if is_control else CONTROLLERS:
        array.kill_nodes(name)
        array.start_nodes(name)
        time.sleep(4)
    wait_until(lambda: "drive replace drive-03" in array.describe_status(CONTROLLERS[0]), 20, "no advice to replace")
    command = [BINARY, "drive", "replace", "drive-03", "--config", array.config_path]
    process = array.processes["replace"] = subprocess.Popen(command)
    time.sleep(3)
    assert process.poll() is None, f"drive replace exited with {process.returncode}"
    array.resume_nodes("drive-03")
    array.wait_until_healthy()
    time.sleep(3)
    assert get_drive(array)["log_id"] == old_log_id, "log_id has changed"
    print(f"exit status={process.poll()} log_id={old_log_id}")
    return process.poll() is not None


run_main(detect_bug)
