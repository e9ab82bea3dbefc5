"""A refused drive group on old log devices must delete no object.

Trigger: drive group 1 is reverted to a copy. Since the copy, one of its shards has flushed, and another has only
unflushed writes. At the start, one listing of the first shard's root copies gets no reply, and its retry succeeds after
about 2.5 s, within the documented 4 s. No client connects. The array is refused. The operator follows docs/recovery.md:
the drives start on their current log devices, and if those are refused too, ARRAY/roots/ is deleted. Up to 4 arrays are
tried.
Expected: the refused start deletes no strip, and the volume ends with every acknowledged write.
--control: the drive directories are exchanged in the same way, but the array does not start on the old ones.
"""
import json
import shutil
import signal
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, MIB, VOLUMES, WORK_DIRECTORY, run_main, wait_until


def copy_drives(names, source_directory, target_directory):
    for name in names:
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def count_acquisitions(array, shard):
    return sum(
        (array.directory / "logs" / f"{name}.log").read_text().count(f"shard {shard}: acquired") for name in CONTROLLERS
    )


def run_attempt(array):
    array.start_array("store.flush_age=30s", "object_store.request_timeout=2200ms")
    array_id = array.get_status()["array_id"]
    array.create_volumes(*VOLUMES)
    volume_shards = {
        entry["name"]: entry["shard"] for entry in json.loads(array.run_cli("volume", "list", "--json").stdout)
    }
    group_shards = [entry["shard"] for entry in array.get_status()["shards"] if entry["log_drive_group"] == 1]
    busy_volume, quiet_volume = [name for name in VOLUMES if volume_shards[name] in group_shards][:2]
    busy_shard, drives = volume_shards[busy_volume], array.list_drives()
    data = bytearray(array.fill_volumes(8 * MIB, [quiet_volume])[quiet_volume])
    array.run_cli("array", "hold", "flush")
    array.run_cli("array", "release", "flush")
    time.sleep(5)
    data[:MIB] = array.fill_volumes(MIB, [quiet_volume])[quiet_volume]
    array.signal_nodes(signal.SIGSTOP, *CONTROLLERS, *drives)
    copy_drives(drives[7:], array.directory, WORK_DIRECTORY / "old")
    array.signal_nodes(signal.SIGCONT, *drives, *CONTROLLERS)
    time.sleep(1)
    array.wait_until_healthy()
    data[:4096] = array.fill_volumes(4096, [quiet_volume])[quiet_volume]
    array.fill_volumes(12 * MIB, [busy_volume])
    time.sleep(6)
    array.kill_all_nodes()
    copy_drives(drives[7:], array.directory, WORK_DIRECTORY / "current")
    strip_keys = set(array.list_keys(f"{array_id}/strips/"))

    copy_drives(drives[7:], WORK_DIRECTORY / "old", array.directory)
    if not IS_CONTROL:
        acquisition_count = count_acquisitions(array, busy_shard)
        array.set_denials([{"operations": ["LIST"], "prefix": f"{array_id}/roots/{busy_shard:04x}/", "effect": "hang"}])
        array.start_nodes(*drives, *CONTROLLERS)
        deadline = time.monotonic() + 1.5
        wait_until(
            lambda: count_acquisitions(array, busy_shard) > acquisition_count or time.monotonic() > deadline,
            "the comparison has started",
            interval=0.02,
        )
        time.sleep(0.3)
        array.set_denials([])
        time.sleep(6)
        print("on the old log devices:", array.describe_status()[:230])
        array.kill_all_nodes()
    deleted_keys = strip_keys - set(array.list_keys())
    print("strips deleted by that start:", len(deleted_keys))

    copy_drives(drives[7:], WORK_DIRECTORY / "current", array.directory)
    array.start_nodes(*drives, *CONTROLLERS)
    time.sleep(5)
    if "holds newer data" in array.describe_status():
        print("the current log devices are refused; deleting the root copies")
        array.kill_all_nodes()
        array.delete_keys(array.list_keys(f"{array_id}/roots/"))
        array.start_nodes(*drives, *CONTROLLERS)
        time.sleep(8)
    print("on the current log devices:", array.describe_status()[:230])
    failures = array.find_read_failures({quiet_volume: bytes(data)})
    print("volumes without their acknowledged writes:", failures)
    return bool(deleted_keys or failures)


def detect_fault():
    array = Array("array")
    for _ in range(1 if IS_CONTROL else 4):
        if run_attempt(array):
            return True
        array.run_cli("cluster", "down")
        shutil.rmtree(array.directory)
    return False


run_main(detect_fault)
