"""A restore from a backup bucket returns an earlier night's data as "the newest restore point".

Trigger: two nightly copies as in docs/recovery.md, both verified. In the second night the objects under ARRAY/roots/
vanish during the copy, as those of a busy shard do every 2 s; here rclone excludes them. The array is then lost, and
`array restore` runs without options.

Expected: the data of the second night, or a refusal or warning that names its hold.
--control copies every object in both nights.
"""
import json

from restore_support import IS_CONTROL, MIB, Array, copy_bucket, print_result, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    production.create_volumes("ledger")
    for flags in [], [] if IS_CONTROL else ["--exclude=/*/{roots,points}/**"]:
        contents = production.fill_volumes(MIB, ["ledger"])
        hold_name = json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
        production.wait_until_restorable()
        copy_bucket(production, backup, "--ignore-existing", *flags)
        assert backup.verify_bucket("--hold", hold_name).returncode == 0
        production.run_cli("array", "release", "nightly")
    production.kill_all_nodes()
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
