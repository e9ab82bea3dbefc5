"""Drives whose log devices hang count as members, so writes are acknowledged beyond the budget under `healthy`.

Trigger: the file system that holds the log devices of three drives of one drive group is frozen for 20 s.
Expected (docs/guarantees.md, P4 and P7): no write to that drive group is acknowledged from 2 s after the third failure,
`status` is not `healthy`, and `drive can-stop` refuses a fourth drive. The script allows 10 s for the detection.
--control pauses the three drives instead. Needs root, for a loop mount.
"""
import shutil
import signal
import subprocess
import sys
import time

import store_support
import field

FAILED_DRIVES = field.DRIVES[:3]
MOUNT_POINT = field.WORK_DIRECTORY / "logs"


def run_command(*arguments, check=True):
    subprocess.run(list(map(str, arguments)), check=check, capture_output=True)


def observe_failure():
    field.start_array("store.flush_age=30s")
    for name in FAILED_DRIVES:
        field.run_cli("cluster", "stop-node", name)
        log_path = field.ARRAY_DIRECTORY / name / "log"
        log_path.symlink_to(shutil.move(log_path, MOUNT_POINT / name))
        field.run_cli("cluster", "start-node", name)
        store_support.wait_until_healthy()
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")  # In shard 0, whose log is on drive group 0.
    writer = field.VolumeWriter("ledger", 0)
    time.sleep(1)
    store_support.wait_until_healthy()
    assert writer.acknowledged_data, "no write was acknowledged before the fault"

    if "--control" in sys.argv:
        store_support.send_signal(FAILED_DRIVES, signal.SIGSTOP)
    else:
        run_command("fsfreeze", "--freeze", MOUNT_POINT)
    time.sleep(10)
    initial_size = len(writer.acknowledged_data)
    time.sleep(10)
    write_count = (len(writer.acknowledged_data) - initial_size) // store_support.BLOCK_SIZE
    status = field.get_status()
    can_stop = field.run_cli("drive", "can-stop", "drive-03", check=False).returncode == 0
    print(f"writes acknowledged 10 to 20 s after the failure: {write_count}; can-stop drive-03: {can_stop}")
    print(field.describe_status()[:300], f"tolerable_failures={status['tolerable_failures']}")
    if "--control" in sys.argv:
        store_support.send_signal(FAILED_DRIVES, signal.SIGCONT)
    return write_count > 0 or can_stop or status["health"] == "healthy"


def detect_fault():
    image_path = field.WORK_DIRECTORY / "logs.img"
    MOUNT_POINT.mkdir()
    run_command("mkfs.ext4", "-q", "-b", 4096, image_path, "320M")
    run_command("mount", "-o", "loop", image_path, MOUNT_POINT)
    try:
        return observe_failure()
    finally:
        run_command("fsfreeze", "--unfreeze", MOUNT_POINT, check=False)
        run_command("umount", "--lazy", MOUNT_POINT)


field.run_main(detect_fault)
