"""`drive replace` is accepted while every node is at an empty bucket, and destroys the only copies of flushed data.

Trigger: the array's bucket is lost. The nodes are restarted at an empty bucket ("A node reaches another bucket" in
docs/operations.md), and `status` advises `array adopt-bucket`. Before that command, three drives of one group are
replaced, one after another. Each `drive replace` is interrupted once its drive is a member, which the manual allows. No
client writes.

Expected: `drive replace` is refused, because the bucket lacks every strip, and no data is lost.
--control runs `array adopt-bucket` first.
"""
import shutil
import subprocess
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
    array.stop_cluster()
    shutil.rmtree(array.directory / "object-store")
    array.start_cluster("object_store.bucket=second")
    assert wait_until(lambda: "adopt-bucket" in array.describe_status(), 20)
    assert not find_read_failures(volumes)
    log_message(array.describe_status(2))
    if IS_CONTROL:
        array.run_cli("array", "adopt-bucket")
        assert array.wait_until_healthy(60)
    for name in ["drive-01", "drive-02", "drive-03"]:
        try:
            result = array.run_cli("drive", "replace", name, check=False, timeout=8)
            log_message(f"`drive replace {name}` exited with {result.returncode}")
        except subprocess.TimeoutExpired:
            log_message(f"`drive replace {name}` was accepted, and is interrupted")
    if not IS_CONTROL:
        array.run_cli("array", "adopt-bucket")
    array.wait_until_healthy(20)
    failures = find_read_failures(volumes, timeout=10)
    log_message(array.describe_status(2))
    log_message("read failures:", failures)
    return bool(failures)


run_main(detect_bug)
