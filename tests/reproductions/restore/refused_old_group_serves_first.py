"""A drive group on old log device copies must serve nothing if the bucket has later data.

Trigger: drive group 1 is reverted to a copy. Since the copy, one of its shards has flushed, and another has only
acknowledged a write. The bucket answers every request, after 30 ms plus a mean jitter of 30 ms. A client reconnects
while the controllers start.
Expected, from docs/recovery.md: "the controllers serve no volume". The client's read is not answered with old data, and
its write is not acknowledged. Up to 6 starts are tried.
--control: the drives start on their current log devices.
"""
import json
import shutil
import signal
import threading
import time

import nbd

from restore_support import (
    Array,
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    VOLUMES,
    WORK_DIRECTORY,
    read_data,
    run_main,
    write_data,
)

OLD_BLOCK, NEW_BLOCK, LATE_BLOCK = (bytes([value]) * 4096 for value in (1, 2, 3))


def run_client(array, volume, results, stop_event):
    while not stop_event.wait(0.002):
        try:
            handle = array.open_volume(volume, timeout=3)
            results["read"] = read_data(handle, 4096, timeout=5)
            write_data(handle, LATE_BLOCK, 4096, timeout=5)
            results["is_write_acknowledged"] = True
            return
        except (nbd.Error, TimeoutError):
            pass


def copy_drives(names, source_directory, target_directory):
    for name in names:
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def detect_fault():
    array = Array("array").start_array(
        "store.flush_age=30s", "injection.object_latency=30ms", "injection.object_jitter=30ms"
    )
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

    for attempt in range(1 if IS_CONTROL else 6):
        if not IS_CONTROL:
            copy_drives(drives[7:], WORK_DIRECTORY / "old", array.directory)
        array.start_nodes(*drives)
        results, stop_event = {}, threading.Event()
        client = threading.Thread(target=run_client, args=(array, quiet_volume, results, stop_event))
        client.start()
        array.start_nodes(*CONTROLLERS)
        time.sleep(5)
        stop_event.set()
        client.join()
        is_read_stale = results.get("read", NEW_BLOCK) != NEW_BLOCK
        print(
            f"start {attempt}: is_read_stale={is_read_stale} "
            f"is_write_acknowledged={'is_write_acknowledged' in results}",
            array.describe_status()[:170],
        )
        array.kill_all_nodes()
        if is_read_stale:
            break

    if not IS_CONTROL:
        copy_drives(drives[7:], WORK_DIRECTORY / "current", array.directory)
    array.start_nodes(*drives, *CONTROLLERS)
    time.sleep(5)
    print("on the current log devices:", array.describe_status()[:170])
    expected = NEW_BLOCK + (LATE_BLOCK if "is_write_acknowledged" in results else b"")
    failures = array.find_read_failures({quiet_volume: expected})
    print("volumes without their acknowledged writes:", failures)
    return is_read_stale or bool(failures)


run_main(detect_fault)
