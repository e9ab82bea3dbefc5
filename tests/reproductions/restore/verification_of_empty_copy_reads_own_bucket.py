"""The verification of a backup must fail if the backup bucket is empty.

Trigger: backup.toml is the file with which the copy would be restored: [restore_source] names the backup bucket, and
[object_store] the production bucket. The first copy stores nothing, and the documented verification follows.
Expected: it fails, or says which bucket it has verified.
--control: backup.toml names the backup bucket in [object_store].
"""
from restore_support import IS_CONTROL, VOLUMES, Array, print_result, qualified_names, run_main


def detect_fault():
    production = Array("production").start_array()
    backup = Array("backup").start_empty_bucket()
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    production.run_cli("array", "hold", "nightly")
    if not IS_CONTROL:
        backup.set_config_value("object_store.endpoint", production.get_endpoint())
        backup.set_config_value("restore_source.endpoint", backup.get_endpoint())
    result = backup.verify_bucket("--quick", "--hold", qualified_names["nightly"])
    print_result(f"verification with {len(backup.list_keys())} objects in the backup bucket", result)
    return result.returncode == 0 and production.get_endpoint() not in result.stdout + result.stderr


run_main(detect_fault)
