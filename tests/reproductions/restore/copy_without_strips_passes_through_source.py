"""The verification of a backup must fail if the backup bucket has none of the array's strips.

Trigger: production is a restored array that no longer needs its source, whose prefix is still in the production bucket.
The nightly copy stores the holds and roots, but no strip. backup.toml names the backup bucket in [restore_source], and
the production bucket in [object_store].
Expected: `array verify --bucket-only --hold nightly` exits with a status other than 0.
--control: the source's prefix is deleted from the production bucket before the copy.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, copy_bucket, print_result, qualified_names, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    source_id = production.get_status()["array_id"]
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    production.wait_until_restorable()
    production.kill_all_nodes()
    production.start_blank_drives()
    production.restore_array()
    production.start_controllers()
    production.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "is_source_needed is false")
    if IS_CONTROL:
        production.delete_keys(production.list_keys(source_id))

    production.run_cli("array", "hold", "nightly")
    copy_bucket(production, backup, "--exclude=**/strips/**")
    keys = backup.list_keys()
    assert any("/holds/" in key for key in keys) and not any("/strips/" in key for key in keys), f"keys={keys}"
    backup.set_config_value("object_store.endpoint", production.get_endpoint())
    backup.set_config_value("restore_source.endpoint", backup.get_endpoint())
    result = backup.verify_bucket("--hold", qualified_names["nightly"])
    print_result("verification of a backup with 0 strips", result)
    return result.returncode == 0


run_main(detect_fault)
