"""`array verify` must fail, and name the volume, if every read of that volume fails.

Trigger: a source that lacks one shard's root copy is restored with --accept-data-loss.
Expected: `array verify` exits with 1 and names the shard's volume, as `array verify --bucket-only` does.
--control: no object is missing, and the command must succeed.
"""
from restore_support import Array, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    array = Array("array").start_array()
    array_id = array.get_status()["array_id"]
    array.create_volumes(*VOLUMES)
    contents = array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    if not IS_CONTROL:
        array.delete_keys(array.list_keys(f"{array_id}/roots/0000/") + array.list_keys(f"{array_id}/points/"))
    array.start_blank_drives()
    array.restore_array("--newest-shards", "--accept-data-loss")
    array.start_controllers()
    status = array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    result = array.run_cli("array", "verify", check=False)
    print_result("array verify", result)
    print("array verify --bucket-only:", array.verify_bucket("--array-id", status["array_id"]).stderr)
    print("unreadable_volumes:", array.get_status()["redundancy"]["unreadable_volumes"], array.describe_status())
    failures = array.find_read_failures(contents)
    print("failed reads:", failures)
    assert failures or IS_CONTROL
    return any(result.returncode == 0 or name not in result.stderr for name in failures)


run_main(detect_fault)
