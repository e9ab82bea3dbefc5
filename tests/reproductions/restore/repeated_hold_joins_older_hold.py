"""A hold must have every write that was acknowledged before its `array hold` command started.

Trigger: four drives of drive group 1 are paused, so `array hold nightly` times out and exits with 1. Clients write to
the volumes of drive group 0. The command is repeated, and the drives resume while it waits.
Expected: the repetition is refused, or a restore of the hold has those writes.
--control: the first command is left out.
"""
import json
import signal
import subprocess
import time

from restore_support import Array, BINARY, IS_CONTROL, VOLUMES, child_processes, print_result, run_main

PAUSED_DRIVES = ["drive-07", "drive-08", "drive-09", "drive-10"]


def detect_fault():
    array = Array("array").start_array()
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    shards = array.wait_until_healthy()["shards"]
    volumes = [
        volume["name"]
        for volume in json.loads(array.run_cli("volume", "list", "--json").stdout)
        if shards[volume["shard"]]["log_drive_group"] == 0
    ]
    array.signal_nodes(signal.SIGSTOP, *PAUSED_DRIVES)
    time.sleep(2)
    if not IS_CONTROL:
        print_result("first array hold", array.run_cli("array", "hold", "nightly", "--timeout", "3s", check=False))
    contents = array.fill_volumes(volumes=volumes)
    print("writes were acknowledged at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), flush=True)
    hold_process = subprocess.Popen([BINARY, "array", "hold", "nightly", "--directory", array.directory])
    child_processes.append(hold_process)
    time.sleep(2)
    array.signal_nodes(signal.SIGCONT, *PAUSED_DRIVES)
    if hold_process.wait(timeout=40) != 0:
        return False

    array.kill_all_nodes()
    array.start_blank_drives()
    array.restore_array("--hold", "nightly")
    array.start_controllers()
    failures = array.find_read_failures(contents)
    print("volumes without the writes that preceded the successful command:", failures)
    return bool(failures)


run_main(detect_fault)
