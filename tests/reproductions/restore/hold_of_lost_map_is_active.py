"""A hold on an array that has lost data must be `partial`, and `array hold` must exit with 1.

Trigger: the array was restored with --accept-data-loss and without one shard's root copy.
--control: the restore is complete.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, print_result, qualified_names, run_main


def detect_fault():
    array = Array("production").start_array(drive_count=7)
    array_id = array.get_status()["array_id"]
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    if not IS_CONTROL:
        array.delete_keys(array.list_keys(f"{array_id}/roots/0000/") + array.list_keys(f"{array_id}/points/"))
    array.start_blank_drives()
    array.restore_array("--newest-shards", "--accept-data-loss")
    array.start_controllers()
    status = array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is copied")
    print("unreadable_volumes:", status["redundancy"]["unreadable_volumes"])
    hold = array.run_cli("array", "hold", "nightly", "--json", check=False)
    print_result("array hold", hold)
    verification = array.verify_bucket("--hold", qualified_names["nightly"])
    print("verify:", verification.returncode, verification.stderr)
    assert verification.returncode != 0 or IS_CONTROL
    return hold.returncode == 0 and verification.returncode != 0


run_main(detect_fault)
