"""A backup without the catalog's root copy is refused as ambiguous after a power cut, with no fork or clock error.

Trigger: two nightly backups, with a power cut between them. The catalog's root copy, which is replaced every 30 s,
vanishes during both copies, and those of the data shards during the second.
Expected: "The catalog of the last hold is used, with a warning", and the restore has that hold's data.
--later-catalog copies the catalog after the hold's release and a second power cut. --control omits the power cuts.
"""
# variants: --later-catalog
import json
import sys

from restore_support import CONTROLLERS, IS_CONTROL, MIB, Array, copy_bucket, print_result, run_main

VOLUMES = ["ledger", "orders"]


def make_backup(production, backup, excluded_pattern):
    contents = production.fill_volumes(MIB, VOLUMES)
    hold_name = json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
    production.wait_until_restorable()
    copy_bucket(production, backup, "--ignore-existing", f"--exclude={excluded_pattern}")
    assert backup.verify_bucket("--hold", hold_name).returncode == 0
    production.run_cli("array", "release", "nightly")
    return contents


def restart_all_nodes(production):
    if not IS_CONTROL:
        production.kill_all_nodes()
        production.start_nodes(*production.list_drives(), *CONTROLLERS)
        production.wait_until_healthy()


def detect_fault():
    production = Array("production").start_array("array.shard_count=2", drive_count=7)
    backup = Array("backup").start_empty_bucket("array.shard_count=2", drive_count=7)
    production.create_volumes(*VOLUMES)
    make_backup(production, backup, "/*/{roots/ffff,points}/**")
    restart_all_nodes(production)
    contents = make_backup(production, backup, "/*/{roots,points}/**")
    if "--later-catalog" in sys.argv:
        restart_all_nodes(production)
        production.wait_until_restorable()
        copy_bucket(production, backup, "--ignore-existing", "--exclude=/*/{roots/000*,points}/**")
    production.kill_all_nodes()
    backup.start_blank_drives()
    result = backup.restore_array(check=False)
    print_result("restore", result)
    if result.returncode != 0:
        return True
    backup.start_controllers()
    failures = backup.find_read_failures(contents)
    print(f"differences from the last hold: {failures}")
    return bool(failures)


run_main(detect_fault)
