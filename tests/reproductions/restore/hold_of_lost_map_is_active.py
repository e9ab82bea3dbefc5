"""A hold on an array that has lost data must be `partial`, and `array hold` must exit with 1.

Trigger: the array was restored with --accept-data-loss and without one shard's root copy.
--control: the restore is complete.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, print_result, qualified_names, run_main


def detect_fault():
    array = Array("production").start_array(drive_count=7)
    roots_prefix = array.get_status()["array_id"] + "/roots/"
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    if not IS_CONTROL:
        array.delete_keys(array.list_keys(array.list_keys(roots_prefix)[0].rsplit("/", 1)[0]))
    array.start_blank_drives()
    array.restore_array("--accept-data-loss")
    array.start_controllers()
    status = array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is copied")
    print("unreadable_volumes:", status["redundancy"]["unreadable_volumes"])
    hold = array.run_cli("array", "hold", "nightly", "--json", check=False)
    print_result("array hold", hold)
    verification = array.verify_bucket("--hold", qualified_names["nightly"])
    print("verify:", verification.returncode, verification.stderr)
    return hold.returncode == 0 and verification.returncode != 0


run_main(detect_fault)
