"""A restore from [restore_source] must not need access to the source's prefix in [object_store].

Trigger: a stopped array's bucket is copied. The credentials of [object_store] are denied the source's prefix, and
`array restore --array-id SOURCE` runs with the copy in [restore_source], without --hold.
Expected: the restore succeeds, as it does with --hold, or its error names [object_store] and the remedy.
--control: nothing is denied.
"""
from restore_support import Array, IS_CONTROL, copy_bucket, print_result, run_main


def detect_fault():
    array = Array("array").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    source_id = array.get_status()["array_id"]
    array.create_volumes("ledger")
    array.fill_volumes(volumes=["ledger"])
    array.wait_until_restorable()
    array.kill_all_nodes()
    copy_bucket(array, backup)
    array.set_config_value("restore_source.endpoint", backup.get_endpoint())
    array.start_blank_drives()
    if not IS_CONTROL:
        array.set_denials([{"prefix": f"{source_id}/"}])
    result = array.restore_array("--array-id", source_id, check=False)
    print_result("array restore", result)
    return result.returncode != 0 and "allow the credentials of [object_store]" not in result.stderr


run_main(detect_fault)
