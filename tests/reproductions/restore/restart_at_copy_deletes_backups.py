"""An array that restarts at its backup bucket deletes the earlier verified backups in it.

Trigger: two nightly copies as in docs/recovery.md. The production bucket is then lost, and all nodes restart at the
copy, which docs/storage.md permits: "It becomes the array's bucket, and gets what it lacks."

Expected: the first night's hold stays restorable, or the array needs a confirmation. Actual: its strips are deleted as
orphans within seconds, under `healthy`.
--control restarts at the production bucket.
"""
import json
import time

from restore_support import CONTROLLERS, IS_CONTROL, MIB, Array, copy_bucket, print_result, run_main, wait_until


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    strips_prefix = production.get_status()["array_id"] + "/strips/"
    production.create_volumes("ledger")
    hold_names, held_keys = [], []
    for _ in range(2):
        production.fill_volumes(4 * MIB, ["ledger"])
        if held_keys:
            wait_until(lambda: not held_keys[0] <= set(production.list_keys(strips_prefix)), "a strip is collected")
        hold_names.append(json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"])
        copy_bucket(production, backup, "--ignore-existing")
        held_keys.append(set(backup.list_keys(strips_prefix)))
        production.run_cli("array", "release", "nightly")
    assert all(backup.verify_bucket("--hold", name).returncode == 0 for name in hold_names)

    production.kill_all_nodes()
    if not IS_CONTROL:
        production.set_config_value("object_store.endpoint", backup.get_endpoint())
    production.start_nodes(*production.list_drives(), *CONTROLLERS)
    deadline = time.monotonic() + 12
    while (result := backup.verify_bucket("--hold", hold_names[0])).returncode == 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    print_result(f"verification of {hold_names[0]}", result)
    print(production.describe_status())
    return result.returncode != 0


run_main(detect_fault)
