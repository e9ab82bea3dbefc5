"""After a failed copy, a restore from the backup bucket returns data that is older than the last verified backup.

Trigger: night 1 is copied whole. Night 2 is copied and verified, but its objects under ARRAY/roots/ vanish, as those of
a busy shard do. A later copy without a hold delivers the catalog's root copy, but no root copy of the busy shard.
The array is then lost, and `array restore` runs without options.

Expected: "each shard from its root copy or from the last hold, whichever is later", or a warning that names the hold.
--control omits the last copy.
"""
import json

from restore_support import IS_CONTROL, MIB, Array, copy_bucket, print_result, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    production.create_volumes("ledger")
    busy_filters = ["--filter=+ /*/roots/ffff/**", "--filter=- /*/{roots,points}/**"]
    for flags in [], busy_filters:
        contents = production.fill_volumes(MIB, ["ledger"])
        hold_name = json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
        production.wait_until_restorable()
        copy_bucket(production, backup, "--ignore-existing", *flags)
        assert backup.verify_bucket("--hold", hold_name).returncode == 0
        production.run_cli("array", "release", "nightly")
    production.wait_until_restorable()
    if not IS_CONTROL:
        copy_bucket(production, backup, "--ignore-existing", *busy_filters)
    production.kill_all_nodes()
    assert backup.verify_bucket("--hold", hold_name).returncode == 0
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
