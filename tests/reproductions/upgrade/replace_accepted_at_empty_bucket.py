"""`drive replace` is accepted while every node is at an empty bucket, and destroys the only copies of flushed data.

Trigger: the nodes are restarted one at a time at the endpoint of an empty bucket, so the array keeps serving. The old
bucket is lost, and `status` advises `array adopt-bucket`. Before that command, three drives of one group are replaced,
one after another. Each `drive replace` is interrupted once its drive is a member, which the manual allows. No client
writes.

Expected: `drive replace` is refused, because the bucket lacks every strip, and no data is lost.
--control runs `array adopt-bucket` first.
"""
import shutil
import subprocess
import time

from upgrade_support import (
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    Array,
    find_read_failures,
    log_message,
    run_main,
    wait_until,
    write_config,
)


def are_all_drives_members(array):
    drives = array.get_status().get("drives")
    return drives and all(drive["is_member"] for drive in drives)


def move_to_empty_bucket(array, volumes):
    port = array.base_port + 99
    config = array.read_config()
    config["object_store"]["endpoint"] = f"http://127.0.0.1:{port}"
    write_config(array.config_path, config)
    data_directory = array.work_directory / "empty-bucket"
    data_directory.mkdir(mode=0o700)
    options = ["--config", array.config_path, "--data-directory", data_directory, "--port", str(port)]
    array.processes.append(subprocess.Popen([array.binary, "object-store", *options]))
    for drive in config["drives"]:
        array.stop_nodes(drive["name"])
        array.start_nodes(drive["name"])
        assert wait_until(lambda: are_all_drives_members(array), 30), array.describe_status()
    for index, name in enumerate(CONTROLLERS):
        array.stop_nodes(name)
        array.start_nodes(name)
        for volume in volumes:
            volume.handle, volume.ports = None, [array.base_port + index] * 2
        assert not find_read_failures(volumes), array.describe_status()
    array.stop_nodes("object-store")
    shutil.rmtree(array.directory / "object-store")


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", "store.flush_age=200ms")
    volumes = array.create_volumes(8, 8 * MIB)
    for volume in volumes:
        volume.fill_range()
    time.sleep(8)
    assert array.wait_until_healthy()
    move_to_empty_bucket(array, volumes)
    assert wait_until(lambda: "adopt-bucket" in array.describe_status(), 20)
    assert not find_read_failures(volumes)
    log_message(array.describe_status(2))
    if IS_CONTROL:
        array.run_cli("array", "adopt-bucket")
        assert array.wait_until_healthy(60)
    for name in ["drive-01", "drive-02", "drive-03"]:
        try:
            result = array.run_cli("drive", "replace", name, check=False, timeout=8)
            log_message(f"`drive replace {name}` exited with {result.returncode}: {result.stderr.strip()}")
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
