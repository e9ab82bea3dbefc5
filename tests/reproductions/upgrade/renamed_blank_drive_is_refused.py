"""After the documented renaming of nodes, a blank drive with its new name is refused, and its drive group stays
stalled.

Trigger: all nodes stop, the drives get new names in the file (docs/configuration.md), and the nodes start. drive-09 has
lost its log device, and starts with a blank one after the controllers, as "Everything lost power" advises.

Expected: the drive joins, because every node has the same file, and every volume is served.
--control keeps the names.
"""
import shutil
import time

from upgrade_support import CONTROLLERS, IS_CONTROL, MIB, Array, find_read_failures, log_message, run_main, write_config


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:
        volume.fill_range()
    array.stop_cluster()
    config = array.read_config()
    for node in config["drives"]:
        node["name"] += "" if IS_CONTROL else "-east"
    write_config(array.config_path, config)
    names = [node["name"] for node in config["drives"]]
    blank_name = names.pop(9)
    shutil.rmtree(array.directory / "drive-09")
    array.start_nodes("object-store", *names, *CONTROLLERS)
    time.sleep(4)
    array.start_nodes(blank_name)
    array.wait_until_healthy(20)
    failures = find_read_failures(volumes, timeout=10)
    log_message(array.describe_status(2))
    log_message("volumes that are not served:", list(failures))
    return bool(failures)


run_main(detect_bug)
