"""`drive can-stop` and `drive replace` approve a third drive of a group while two others are empty and cannot refill.

Trigger: the object store is down. drive-01 and drive-02 restart without their local disks, and `status` shows that they
have strips to refill. Every volume is still readable from the 5 other drives. The operator asks `drive can-stop
drive-03`, and stops the drive if the command succeeds.

Expected: the command fails, because drive-03 would be the third drive without its strips, or reads continue.
--control keeps the local disks of drive-01 and drive-02.
"""
import shutil
import time

from upgrade_support import IS_CONTROL, MIB, Array, find_read_failures, log_message, run_main, wait_until


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    volumes = array.create_volumes(8, 8 * MIB)
    for volume in volumes:
        volume.fill_range()
    time.sleep(8)
    assert array.wait_until_healthy()
    array.stop_nodes("object-store")
    for name in ["drive-01", "drive-02"]:
        array.stop_nodes(name)
        if not IS_CONTROL:
            shutil.rmtree(array.directory / name / "data")
        array.start_nodes(name)
    wait_until(lambda: all(drive["is_member"] for drive in array.get_status()["drives"]), 20)
    assert wait_until(lambda: "object store is unavailable" in array.describe_status(), 20)
    assert not find_read_failures(volumes, timeout=15)
    status = array.get_status()
    log_message(array.describe_status())
    log_message(f"replacement_obstacle of drive-03: {status['drives'][3]['replacement_obstacle']!r}")
    result = array.run_cli("drive", "can-stop", "drive-03", check=False)
    log_message(f"`drive can-stop drive-03` exited with {result.returncode} {result.stderr.strip()}")
    if result.returncode != 0:
        return False
    array.stop_nodes("drive-03")
    failures = find_read_failures(volumes, timeout=15)
    log_message("volumes whose reads wait for over 15 s:", list(failures))
    log_message(array.describe_status(10))
    return bool(failures)


run_main(detect_bug)
