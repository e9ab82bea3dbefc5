"""After a restore, the old array's drives must stay refused, also by a controller that is starting.

Trigger: all nodes are lost, and the array is restored on drives at new addresses. The controllers keep their addresses,
and get the new file. The old drives return at their own addresses, and are refused. The new nodes then lose power,
and the controllers start 2 s before their drives.
Expected: the controllers serve the restored array.
--control: the old drives do not return.
"""
import time

from upgrade_support import (
    Array,
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    find_read_failures,
    get_drive_names,
    log_message,
    run_main,
    write_config,
)

DRIVES = get_drive_names(14)


def detect_bug():
    array = Array()
    array.start_cluster("store.flush_age=200ms")
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:
        volume.fill_range()
    array.run_cli("array", "hold", "flushed")
    old_array_id = array.get_status()["array_id"]
    array.stop_nodes(*CONTROLLERS, *DRIVES)

    config, config_path = array.read_config(), array.directory / "restored.toml"
    for drive in config["drives"]:
        (array.directory / f"new-{drive['name']}").mkdir()
        drive.update(
            {key: drive[key] + 100 for key in ("admin_port", "log_port", "bulk_port")},
            log_path=f"new-{drive['name']}/log",
            data_directory=f"new-{drive['name']}/data",
        )
    write_config(config_path, config)
    processes = [array.spawn_node(name, config_path, f"new-{name}") for name in DRIVES]
    array.run_binary("array", "restore", "--replace-source", "--config", config_path)
    processes += [array.spawn_node(name, config_path) for name in CONTROLLERS]
    assert array.wait_until_healthy(), array.describe_status()
    if not IS_CONTROL:
        array.start_nodes(*DRIVES)
    time.sleep(3)
    for volume in volumes:
        volume.fill_range()
    log_message(f"old array {old_array_id}; serving {array.get_status()['array_id']}:", array.describe_status(1))

    for process in reversed(processes):
        process.kill()
        process.wait()
    for name in CONTROLLERS:
        array.spawn_node(name, config_path)
    time.sleep(2)
    for name in DRIVES:
        array.spawn_node(name, config_path, f"new-{name}")
    time.sleep(5)
    array.wait_until_healthy(15)
    log_message(f"after the power cut, serving {array.get_status()['array_id']}:", array.describe_status(2))
    failures = find_read_failures(volumes, timeout=10)
    log_message("volumes without their acknowledged data:", failures)
    return bool(failures)


run_main(detect_bug)
