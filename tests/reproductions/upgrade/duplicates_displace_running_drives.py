"""Refused duplicates displace the running drives when a controller starts as the leader with a file that lists them.

Trigger: drive-07 to drive-09 are to move to new machines. The file with the new addresses is copied to the controllers,
and the three new, blank drives are started. They are refused as duplicates, and the array is healthy. Both controllers
then restart. No original drive stops or loses its connectivity.

Expected: the duplicates stay refused while the originals answer, and every volume is served.
--control does not start the duplicates; the controllers restart with the same new file.
"""
import time

from upgrade_support import (
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    Array,
    find_node,
    find_read_failures,
    get_drive_names,
    log_message,
    run_main,
    wait_until,
    write_config,
)


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:
        volume.fill_range()
    config, new_config_path = array.read_config(), array.directory / "new.toml"
    names = get_drive_names(7, 10)
    for name in names:
        (array.directory / f"new-{name}").mkdir()
        find_node(config, name).update(host="127.0.0.2", log_path=f"new-{name}/log", data_directory=f"new-{name}/data")
    write_config(new_config_path, config)
    if not IS_CONTROL:
        for name in names:
            array.spawn_node(name, new_config_path, f"new-{name}")
        assert wait_until(lambda: array.describe_status().count("is a duplicate") == 3, 20)
    log_message("before the restart:", array.describe_status())

    array.stop_nodes(*CONTROLLERS)
    time.sleep(2)  # RestartSec of the systemd unit.
    for name in CONTROLLERS:
        array.spawn_node(name, new_config_path)
    array.wait_until_healthy(20)
    failures = find_read_failures(volumes, timeout=10)
    description = array.describe_status(20)
    log_message("after the restart:", description)
    log_message("volumes that are not served:", list(failures))
    return bool(failures) or any(
        f"{name} at 127.0.0.1" in line.split(" is refused")[0]
        for name in names
        for line in description.splitlines()
        if "is a duplicate" in line
    )


run_main(detect_bug)
