"""A replaced drive's old VM displaces its running successor when the controllers restart.

Trigger: drive-01 and drive-02 are replaced by blank drives at other addresses. Their old processes return and are
refused as duplicates. Both controllers restart, with files that still have the two old addresses.

Expected: the running successors stay members.
--control gives the controllers a file with the new addresses.
"""
import os
import time

from upgrade_support import (
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    Array,
    find_node,
    find_read_failures,
    log_message,
    run_main,
    write_config,
)

REPLACED_DRIVES = ["drive-01", "drive-02"]


def get_log_ids(array):
    return [drive["log_id"] for drive in array.get_status()["drives"]]


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    volumes = array.create_volumes(8, MIB)
    config, config_path = array.read_config(), array.directory / "moved.toml"
    for name in REPLACED_DRIVES:
        node = find_node(config, name)
        node.update({key: port + 100 for key, port in node.items() if key.endswith("port")})
        node.update({key: node[key] + "-new" for key in ["log_path", "data_directory"]})
    write_config(config_path, config)
    array.stop_nodes(*REPLACED_DRIVES)
    for name in REPLACED_DRIVES:
        array.spawn_node(name, config_path, f"{name}-new")
    time.sleep(2)
    assert array.wait_until_healthy()
    array.start_nodes(*REPLACED_DRIVES)
    time.sleep(4)
    for volume in volumes:
        volume.write_data(0, os.urandom(MIB))
    log_message(array.describe_status())
    log_ids = get_log_ids(array)
    for name in CONTROLLERS:
        array.signal_node(name)
    time.sleep(0.5)
    for name in CONTROLLERS:
        array.spawn_node(name, config_path if IS_CONTROL else array.config_path)
    time.sleep(8)
    failures = find_read_failures(volumes, timeout=10)
    log_message("read failures:", failures)
    log_message(array.describe_status())
    return bool(failures) or get_log_ids(array) != log_ids


run_main(detect_bug)
