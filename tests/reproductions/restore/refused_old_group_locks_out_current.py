"""After a refused start on old log devices, the current ones must serve again.

Trigger: drive group 1 is reverted to a copy, and the array starts and is refused. Since the copy, one of the group's
shards has flushed, and another has only acknowledged a write. No client connects during that start, and the bucket has
no fault. Then, as docs/recovery.md advises, the drives start on their current log devices, and both controllers
restart.
Expected: the array serves, and has the acknowledged write.
--control: the drive directories are exchanged in the same way, but the array does not start on the old ones.
"""
import json
import shutil
import signal
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, MIB, VOLUMES, WORK_DIRECTORY, run_main, write_data

OLD_BLOCK, NEW_BLOCK = (bytes([value]) * 4096 for value in (1, 2))


def copy_drives(names, source_directory, target_directory):
    for name in names:
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def detect_fault():
    array = Array("array").start_array("store.flush_age=30s")
    array.create_volumes(*VOLUMES)
    volume_shards = {
        entry["name"]: entry["shard"] for entry in json.loads(array.run_cli("volume", "list", "--json").stdout)
    }
    group_shards = [entry["shard"] for entry in array.get_status()["shards"] if entry["log_drive_group"] == 1]
    busy_volume, quiet_volume = [name for name in VOLUMES if volume_shards[name] in group_shards][:2]
    drives = array.list_drives()
    write_data(array.open_volume(quiet_volume), OLD_BLOCK)
    array.signal_nodes(signal.SIGSTOP, *CONTROLLERS, *drives)
    copy_drives(drives[7:], array.directory, WORK_DIRECTORY / "old")
    array.signal_nodes(signal.SIGCONT, *drives, *CONTROLLERS)
    time.sleep(1)
    array.wait_until_healthy()
    write_data(array.open_volume(quiet_volume), NEW_BLOCK)
    array.fill_volumes(12 * MIB, [busy_volume])
    time.sleep(4)
    array.kill_all_nodes()
    copy_drives(drives[7:], array.directory, WORK_DIRECTORY / "current")

    copy_drives(drives[7:], WORK_DIRECTORY / "old", array.directory)
    if not IS_CONTROL:
        array.start_nodes(*drives, *CONTROLLERS)
        time.sleep(5)
        print("on the old log devices:", array.describe_status()[:230])
        array.kill_all_nodes()

    copy_drives(drives[7:], WORK_DIRECTORY / "current", array.directory)
    array.start_nodes(*drives, *CONTROLLERS)
    try:
        array.wait_until_healthy(20)
    except TimeoutError as error:
        print(error)
    print(f"flushed shard={volume_shards[busy_volume]} unflushed shard={volume_shards[quiet_volume]}")
    print("on the current log devices:", array.describe_status()[:600])
    failures = array.find_read_failures({quiet_volume: NEW_BLOCK})
    print("volumes without their acknowledged write:", failures)
    return bool(failures)


run_main(detect_fault)
