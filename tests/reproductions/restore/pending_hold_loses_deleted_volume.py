"""A hold must have every write that was acknowledged before the time that `array hold` prints.

Trigger: the bucket answers after 1 s, so the hold is pending for some seconds. After the hold is listed, `ledger` is
deleted, and `orders` is deleted and created again.
Expected: a restore of the hold has the data of both volumes, or the deletions or the hold are refused. If the hold's
instant follows the creation of the new `orders`, the deleted one is restored as `orders-ID`.
--control: the deletions follow the end of `array hold`.
"""
import json
import subprocess

from restore_support import Array, BINARY, IS_CONTROL, child_processes, print_result, run_main, wait_until


def list_volume_ids(array):
    return {volume["name"]: volume["id"] for volume in json.loads(array.run_cli("volume", "list", "--json").stdout)}


def detect_fault():
    array = Array("array").start_array("injection.object_latency=1s", "array.shard_count=2")
    array.create_volumes("ledger", "orders")
    contents = array.fill_volumes(volumes=["ledger", "orders"])
    array.wait_until_restorable()
    array.wait_until_healthy()
    deleted_id = list_volume_ids(array)["orders"]
    hold_process = subprocess.Popen([BINARY, "array", "hold", "nightly", "--directory", array.directory])
    child_processes.append(hold_process)
    wait_until(
        lambda: json.loads(array.run_cli("array", "holds", "--json").stdout), "the hold is listed", interval=0.02
    )
    if IS_CONTROL:
        hold_process.wait()
    for name in contents:
        array.run_cli("volume", "delete", name, check=False)
    array.run_cli("volume", "create", "orders", "--size", "64MiB", check=False)
    if hold_process.wait() != 0:
        return False

    array.kill_all_nodes()
    array.kill_nodes("object-store")
    array.set_config_value("injection.object_latency", None)
    array.start_nodes("object-store")
    array.start_blank_drives()
    print_result("array restore --hold nightly", array.restore_array("--hold", "nightly"))
    array.start_controllers()
    if not IS_CONTROL and list_volume_ids(array).get("orders", deleted_id) != deleted_id:
        contents[f"orders-{deleted_id}"] = contents.pop("orders")
    failures = array.find_read_failures(contents)
    print("volumes without their data:", failures)
    return bool(failures)


run_main(detect_fault)
