"""A restore from a verified backup does not notice its running, reachable source if the copy lacks the catalog's root.

Trigger: the array replaces the object under ARRAY/roots/ that holds its catalog every 30 s, so it can vanish during the
copy of docs/recovery.md; here rclone excludes ARRAY/roots/. The hold is complete, and its catalog has the addresses.

Expected: --replace-source is refused. Actual: the new array has the NVMe identifiers of the running source.
--control copies every object.
"""
from restore_support import IS_CONTROL, MIB, Array, copy_bucket, print_result, qualified_names, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    production.create_volumes("ledger")
    production.fill_volumes(MIB, ["ledger"])
    production.run_cli("array", "hold", "nightly")
    copy_bucket(production, backup, *([] if IS_CONTROL else ["--exclude=/*/{roots,points}/**"]))
    assert backup.verify_bucket("--hold", qualified_names["nightly"]).returncode == 0
    backup.start_blank_drives()
    result = backup.restore_array("--hold", "nightly", check=False)
    print_result("array restore --replace-source", result)
    assert production.get_status()["is_serving"]
    return "is running" not in result.stderr


run_main(detect_fault)
