"""A restore must not silently use an old copy of an array whose current objects are in [object_store].

Trigger: an array is restored from a backup bucket with [restore_source], and the table stays in its configuration.
Its own bucket is later copied to that backup bucket under a hold. It flushes more writes, and loses every node.
`array restore` runs with the same configuration.
Expected: the restore has the flushed writes, or is refused as ambiguous.
--control: [restore_source] is removed before the second restore.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, copy_bucket, print_result, qualified_names, run_main


def run_backup(production, backup):
    production.run_cli("array", "hold", "nightly")
    production.wait_until_restorable()
    copy_bucket(production, backup)
    assert backup.verify_bucket("--quick", "--hold", qualified_names["nightly"]).returncode == 0
    production.run_cli("array", "release", "nightly")


def detect_fault():
    production = Array("production").start_array()
    backup = Array("backup").start_empty_bucket()
    source_id = production.get_status()["array_id"]
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    run_backup(production, backup)

    production.kill_all_nodes()
    production.delete_keys(production.list_keys())
    production.set_config_value("restore_source.endpoint", backup.get_endpoint())
    production.start_blank_drives()
    production.restore_array("--hold", "nightly")
    production.start_controllers()
    production.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    backup.delete_keys(backup.list_keys(source_id))
    run_backup(production, backup)

    contents = production.fill_volumes()
    production.wait_until_restorable()
    print("before the loss of all nodes: lag_seconds=0", production.describe_status())
    production.kill_all_nodes()
    if IS_CONTROL:
        production.set_config_value("restore_source.endpoint", None)
    production.start_blank_drives()
    result = production.restore_array(check=False)
    print_result("array restore", result)
    if result.returncode != 0:
        return False
    production.start_controllers()
    failures = production.find_read_failures(contents)
    print("volumes without their flushed writes:", failures)
    production.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    print("is_source_needed=false", production.describe_status())
    return bool(failures)


run_main(detect_fault)
