"""A restore from a backup bucket ignores the last verified hold if that hold was restarted under a new id.

Trigger: the second night's hold is pending while the backup receives the catalog's root copy. Production then
loses one held root, so the leader gives the hold a new id. The hold becomes active, and its copy is verified. As in
restore_of_copy_ignores_newer_hold.py, all other objects under ARRAY/roots/ vanish during the second night's copies.
Expected: `array restore` has the data of the second night, or a refusal or warning that names its hold.
--control omits the loss of the held root.
"""
import json
import subprocess

from restore_support import (
    BINARY,
    IS_CONTROL,
    MIB,
    Array,
    child_processes,
    copy_bucket,
    print_result,
    run_main,
    wait_until,
)


def detect_fault():
    production = Array("production").start_array("array.shard_count=2", drive_count=7)
    backup = Array("backup").start_empty_bucket("array.shard_count=2", drive_count=7)
    volumes = ["ledger", "orders"]
    production.create_volumes(*volumes)
    array_id = production.get_status()["array_id"]
    production.fill_volumes(MIB, volumes)
    production.run_cli("array", "hold", "nightly")
    production.wait_until_restorable()
    copy_bucket(production, backup, "--ignore-existing")
    production.run_cli("array", "release", "nightly")

    contents = production.fill_volumes(MIB, volumes)
    hold_prefix = f"{array_id}/holds/{2:016x}/"
    # Keeps the hold pending, as the download of a large shard does.
    production.set_denials([{"operations": ["PUT"], "prefix": hold_prefix + "0001/"}])
    command = [BINARY, "array", "hold", "nightly", "--json", "--directory", production.directory]
    child_processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
    hold_process = child_processes[-1]
    held_keys = wait_until(lambda: production.list_keys(hold_prefix + "0000/"), "shard 0 has uploaded its held root")
    old_keys = production.list_keys(f"{array_id}/roots/ffff/")
    production.create_volumes("scratch")  # Any catalog change; an idle array makes one every 30 s.
    wait_until(lambda: not set(old_keys) & set(production.list_keys(f"{array_id}/roots/ffff/")), "a new catalog copy")
    copy_bucket(production, backup, "--ignore-existing", "--include=/*/roots/ffff/**")
    if not IS_CONTROL:
        production.delete_keys(held_keys)
    production.set_denials([])
    hold_name = json.loads(hold_process.communicate(timeout=60)[0])["qualified_name"]
    copy_bucket(production, backup, "--ignore-existing", "--exclude=/*/roots/**")
    assert backup.verify_bucket("--hold", hold_name).returncode == 0
    production.kill_all_nodes()

    print_result("verify --bucket-only", backup.verify_bucket())
    backup.start_blank_drives()
    result = backup.restore_array(check=False)
    print_result(f"restore of a copy with {hold_name}", result)
    if hold_name in result.stdout + result.stderr:
        return False
    assert result.returncode == 0
    backup.start_controllers()
    failures = backup.find_read_failures(contents)
    print(f"differences from the second night: {failures}")
    return bool(failures)


run_main(detect_fault)
