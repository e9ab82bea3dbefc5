"""A restore from a backup bucket silently returns the retired source in place of the array that replaced it.

Trigger: a drill has become the production array, as after a migration from a running source. Both arrays have verified
nightly copies, made as in docs/recovery.md. The shards' objects under ARRAY/roots/ vanish during the drill's copy, as
those of a busy shard do every 2 s. The drill is then lost, and `array restore` runs on the backup without options.

The script lists the bucket, writes to the volume, and then copies the listed objects that still exist.
Expected: the drill's data, or a refusal that asks for --array-id.
--control does not write between the listing and the copy.
"""
import json
import time

from restore_support import IS_CONTROL, MIB, Array, print_result, run_main


def create_backup(production, backup, writes_during_copy):
    hold_name = json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
    production.wait_until_restorable()
    time.sleep(4)
    listed_keys = production.list_keys()
    if writes_during_copy:
        production.fill_volumes(MIB, ["ledger"])
        time.sleep(5)
    for key in sorted(set(listed_keys) & set(production.list_keys()) - set(backup.list_keys())):
        try:
            data = production.send_bucket_request("GET", f"/vdarray/{key}")
        except AssertionError:
            continue
        backup.send_bucket_request("PUT", f"/vdarray/{key}", data)
    array_id = production.get_status()["array_id"]
    assert backup.verify_bucket("--hold", hold_name, "--array-id", array_id).returncode == 0
    production.run_cli("array", "release", "nightly")
    return hold_name


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    drill = Array("drill").start_empty_bucket(drive_count=7)
    production.create_volumes("ledger")
    production.fill_volumes(MIB, ["ledger"])
    hold_name = create_backup(production, backup, writes_during_copy=False)
    drill.set_config_value("restore_source.endpoint", backup.get_endpoint())
    drill.start_blank_drives()
    assert json.loads(drill.restore_array("--drill", "--hold", hold_name, "--json").stdout)["is_drill"]
    drill.start_controllers()
    drill.wait_until_healthy()
    production.run_cli("cluster", "down")

    contents = drill.fill_volumes(MIB, ["ledger"])
    hold_name = create_backup(drill, backup, writes_during_copy=not IS_CONTROL)
    print(f"verified backup: {hold_name} of array {drill.get_status()['array_id']}")
    drill.run_cli("cluster", "down")

    backup.start_blank_drives()
    result = backup.restore_array(check=False)
    print_result("restore", result)
    if result.returncode != 0:
        assert "--array-id" in result.stderr
        return False
    backup.start_controllers()
    failures = backup.find_read_failures(contents)
    print(f"differences from the last verified backup: {failures}")
    return bool(failures)


run_main(detect_fault)
