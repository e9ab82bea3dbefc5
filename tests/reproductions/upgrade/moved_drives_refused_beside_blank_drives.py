"""Starting controllers never accept two moved drives if two other drives of drive group 0 are blank.

Trigger: drive-01 and drive-02 move to other addresses with their log devices, and the controllers' files keep the old
addresses. A power cut destroys the log devices of drive-03 and drive-04, which start blank. All nodes run, and the
controllers find 5 of the first 7 drives in their files.

Expected: every volume serves within 20 s.
--control keeps the log device of drive-04.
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

MOVED_DRIVES = ["drive-01", "drive-02"]
BLANK_DRIVES = ["drive-03"] if IS_CONTROL else ["drive-03", "drive-04"]


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    volumes = array.create_volumes(8, MIB)
    config, config_path = array.read_config(), array.directory / "moved.toml"
    for name in MOVED_DRIVES:
        node = find_node(config, name)
        node.update({key: port + 100 for key, port in node.items() if key.endswith("port")})
        write_config(config_path, config)
        array.stop_nodes(name)
        array.spawn_node(name, config_path)
        time.sleep(2)
        assert array.wait_until_healthy()
    for volume in volumes:
        volume.fill_range()
    names = get_drive_names(14) + CONTROLLERS
    for name in names:
        array.signal_node(name)
    for process in array.processes:
        process.kill()
        process.wait()
    assert wait_until(lambda: not any(map(array.get_pid, names)), 10)
    for name in names:
        if name in MOVED_DRIVES:
            array.spawn_node(name, config_path)
        else:
            array.start_nodes(name, options=["--wipe"] if name in BLANK_DRIVES else [])
    failures = find_read_failures(volumes, timeout=20)
    log_message("volumes that do not serve after 20 s:", list(failures))
    log_message(array.describe_status())
    return bool(failures)


run_main(detect_bug)
