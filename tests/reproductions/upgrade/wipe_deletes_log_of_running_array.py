"""`cluster start-node --wipe` deletes a log device that a drive of another array has open and locked.

Trigger: two local arrays have the same `--set drive-03.log_path=...` by mistake. The second array's drive is refused,
because the log device is in use. The operator starts that drive with --wipe.

Expected: the command is refused, and the first array's log device remains.
--control omits --wipe.
"""
from upgrade_support import BASE_PORT, IS_CONTROL, Array, log_message, run_main


def detect_bug():
    first, second = Array(), Array(base_port=BASE_PORT + 100)
    log_path = first.work_directory / "log"
    settings = ["log.device_size=32MiB", f"drive-03.log_path={log_path}"]
    first.start_cluster(*settings, drive_count=7)
    inode = log_path.stat().st_ino
    assert "is in use" in second.start_cluster(*settings, drive_count=7, check=False).stderr
    result = second.run_cli("cluster", "start-node", "drive-03", *([] if IS_CONTROL else ["--wipe"]), check=False)
    is_deleted = not log_path.exists() or log_path.stat().st_ino != inode
    log_message(f"exit status {result.returncode}; is_deleted={is_deleted}; first array:", first.describe_status())
    return is_deleted


run_main(detect_bug)
