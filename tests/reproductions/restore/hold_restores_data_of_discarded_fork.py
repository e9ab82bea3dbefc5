"""A new, active and verified hold restores the data of a discarded fork, which had used the same hold id.

Trigger: while the array is stopped, a fork of its drives runs and creates a hold. The operator discards the fork, and
follows docs/recovery.md: delete the root copies and restore points, and start the nodes. The array creates a hold.
Expected: a restore with or without --hold has the array's writes from before that hold.
--control omits the fork's hold. --newest restores without --hold.
--no-new-hold omits the array's hold. The bucket cannot show which timeline was discarded, so a restore without --hold
may refuse if its advice leads to the array's data.
"""
# variants: --newest --no-new-hold
import json
import re
import shutil
import subprocess
import sys

from restore_support import CONTROLLERS, IS_CONTROL, MIB, WORK_DIRECTORY, Array, print_result, run_main

VOLUMES = ["ledger", "orders"]


def start_all_nodes(array):
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    array.wait_until_healthy()


def run_and_discard_fork(array):
    original_directory = WORK_DIRECTORY / "original"
    original_directory.mkdir()
    for name in array.list_drives():
        (array.directory / name).rename(original_directory / name)
        subprocess.run(["cp", "-a", "--sparse=always", original_directory / name, array.directory], check=True)
    start_all_nodes(array)
    # A takeover gives the fork higher epochs than the original has after one start.
    array.kill_nodes(*CONTROLLERS)
    array.start_controllers()
    array.wait_until_healthy()
    contents = array.fill_volumes(MIB, VOLUMES)
    if not IS_CONTROL:
        array.run_cli("array", "hold", "experiment")
    array.wait_until_restorable()
    array.kill_all_nodes()
    for name in array.list_drives():
        shutil.rmtree(array.directory / name)
        (original_directory / name).rename(array.directory / name)
    return contents


def detect_fault():
    array = Array("array").start_array("array.shard_count=2", drive_count=7)
    array.create_volumes(*VOLUMES)
    array_id = array.get_status()["array_id"]
    array.wait_until_restorable()
    array.kill_all_nodes()
    fork_contents = run_and_discard_fork(array)
    array.delete_keys(array.list_keys(f"{array_id}/roots/") + array.list_keys(f"{array_id}/points/"))
    start_all_nodes(array)

    contents = array.fill_volumes(MIB, VOLUMES)
    options = []
    if "--no-new-hold" not in sys.argv:
        hold = json.loads(array.run_cli("array", "hold", "nightly", "--json", "--timeout", "30s").stdout)
        print(f"hold {hold['qualified_name']} is {hold['state']}")
        print_result("verify --bucket-only --hold", array.verify_bucket("--hold", hold["qualified_name"]))
        options = [] if "--newest" in sys.argv else ["--hold", hold["qualified_name"]]
    array.wait_until_restorable()
    print(array.describe_status())
    array.kill_all_nodes()
    array.start_blank_drives()
    result = array.restore_array(*options, check=False)
    print_result(f"restore with options={options}", result)
    if not options and "--timeline" in result.stderr:
        (timeline_id,) = re.findall(r"--timeline (\w+):(?!.*experiment)", result.stderr)
        result = array.restore_array("--timeline", timeline_id, check=False)
    if result.returncode != 0:
        return True
    array.start_controllers()
    failures = array.find_read_failures(contents)
    print(f"differences from the acknowledged data: {failures}")
    print(f"differences from the fork's data: {array.find_read_failures(fork_contents)}")
    return bool(failures)


run_main(detect_fault)
