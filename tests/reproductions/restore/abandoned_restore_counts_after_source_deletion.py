"""A restored array that never started stops being ignored once its source is deleted, as step 5 of a restore advises.

Trigger: a restore is abandoned before any controller starts, and the drives are wiped. A second restore serves, and
the source's prefix is deleted when `status` says so.

Expected: `array verify --bucket-only` passes, and a later restore ignores the array that never started. Actual: the
verification reports missing data of the volume, and the restore is refused.
--control has no abandoned restore.
"""
from restore_support import IS_CONTROL, MIB, Array, print_result, run_main


def detect_fault():
    array = Array("array").start_array("log.device_size=32MiB", drive_count=7)
    source_id = array.get_status()["array_id"]
    array.create_volumes("ledger")
    array.fill_volumes(MIB, ["ledger"])
    array.wait_until_restorable()
    for _ in range(1 if IS_CONTROL else 2):
        array.kill_all_nodes()
        array.start_blank_drives()
        array.restore_array()
    array.start_controllers()
    array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "is_source_needed is false")
    assert array.verify_bucket().returncode == 0
    array.delete_keys(array.list_keys(source_id))
    verification = array.verify_bucket()
    print_result("verification", verification)
    array.kill_all_nodes()
    array.start_blank_drives()
    restore = array.restore_array(check=False)
    print_result("restore", restore)
    return verification.returncode != 0 or restore.returncode != 0


run_main(detect_fault)
