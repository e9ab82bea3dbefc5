"""`array restore` must change nothing once a controller has started.

Trigger: `array restore --hold old` succeeds, and is repeated without --hold. The controllers start while the repetition
inspects the bucket, and a client writes.
Expected: the repetition is refused, and the client reads what it wrote.
--control: the controllers start before the repetition does.
"""
import os
import subprocess
import time

import nbd
from restore_support import (
    Array,
    BINARY,
    CONTROLLERS,
    IS_CONTROL,
    KIB,
    VOLUMES,
    child_processes,
    read_data,
    run_main,
    write_data,
)


def detect_fault():
    array = Array("array").start_array()
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.run_cli("array", "hold", "old")
    for _ in range(3):  # Takeovers give the newest restore point higher epochs than the hold has.
        array.kill_nodes(*CONTROLLERS)
        array.start_controllers()
        array.wait_until_healthy()
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    array.start_blank_drives()
    array.restore_array("--hold", "old")

    if IS_CONTROL:
        array.start_controllers()
    restore_process = subprocess.Popen([BINARY, "array", "restore", "--replace-source", "--config", array.config_path])
    child_processes.append(restore_process)
    if not IS_CONTROL:
        time.sleep(2)
        array.start_controllers()
    handles = {volume: array.open_volume(volume) for volume in VOLUMES}
    contents = {volume: os.urandom(4 * KIB) for volume in VOLUMES}
    for volume, handle in handles.items():
        write_data(handle, contents[volume])
    assert IS_CONTROL or restore_process.poll() is None, "the repetition ended before the writes did"
    print("the repetition exited with", restore_process.wait(timeout=30))
    time.sleep(3)
    try:
        print("correct on the open connection:", read_data(handles[VOLUMES[0]], 4 * KIB) == contents[VOLUMES[0]])
    except (nbd.Error, TimeoutError) as error:
        print("the open connection failed:", error)
    failures = array.find_read_failures(contents)
    print(array.describe_status())
    print("volumes without their acknowledged write:", failures)
    return bool(failures)


run_main(detect_fault)
