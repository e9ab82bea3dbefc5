"""After a revert to snapshots, a backup restores the discarded history although a later hold in it has been verified.

Trigger: the array makes two nightly backups, with controller restarts before them, and is reverted to earlier
snapshots as in docs/recovery.md. Its next hold is copied, and the verification passes.
Expected: a restore of the backup has the writes from before that hold, or refuses because it is ambiguous.
--name restores with --hold nightly. --one-night makes one discarded backup.
--control omits the copies of the discarded history.
"""
# variants: --name --one-night
import json
import shutil
import subprocess
import sys

from restore_support import CONTROLLERS, IS_CONTROL, MIB, WORK_DIRECTORY, Array, copy_bucket, print_result, run_main

VOLUMES = ["ledger", "orders"]


def start_all_nodes(array):
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    array.wait_until_healthy()


def create_hold(array):
    name = json.loads(array.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
    array.wait_until_restorable()
    return name


def detect_fault():
    production = Array("production").start_array("array.shard_count=2", drive_count=7)
    backup = Array("backup").start_empty_bucket("array.shard_count=2", drive_count=7)
    production.create_volumes(*VOLUMES)
    array_id = production.get_status()["array_id"]
    production.wait_until_restorable()
    production.kill_all_nodes()
    for name in production.list_drives():
        subprocess.run(["cp", "-a", "--sparse=always", production.directory / name, WORK_DIRECTORY], check=True)
    start_all_nodes(production)
    for _ in range(3):
        production.kill_nodes(*CONTROLLERS)
        production.start_controllers()
        production.wait_until_healthy()
    for index in range(20):  # Advances the catalog's version, as 10 minutes of uptime do.
        production.create_volumes(f"spare-{index}", size="1MiB")
    for _ in range(1 if "--one-night" in sys.argv else 2):
        discarded_contents = production.fill_volumes(MIB, VOLUMES)
        print(f"discarded hold: {create_hold(production)}")
        if not IS_CONTROL:
            copy_bucket(production, backup, "--ignore-existing")
        production.run_cli("array", "release", "nightly")
    production.kill_all_nodes()
    for name in production.list_drives():
        shutil.rmtree(production.directory / name)
        (WORK_DIRECTORY / name).rename(production.directory / name)
    production.delete_keys(production.list_keys(f"{array_id}/roots/") + production.list_keys(f"{array_id}/points/"))
    start_all_nodes(production)

    contents = production.fill_volumes(MIB, VOLUMES)
    hold_name = create_hold(production)
    copy_bucket(production, backup, "--ignore-existing")
    result = backup.verify_bucket("--hold", hold_name)
    print_result(f"verify --hold {hold_name}", result)
    production.kill_all_nodes()
    print("\n".join(backup.list_keys(f"{array_id}/holds/") + backup.list_keys(f"{array_id}/roots/")))
    backup.start_blank_drives()
    if result.returncode != 0:
        for name in (hold_name, "nightly"):
            print_result(f"restore --hold {name}", backup.restore_array("--hold", name, check=False))
        return True
    options = ["--hold", "nightly"] if "--name" in sys.argv else []
    result = backup.restore_array(*options, check=False)
    print_result(f"restore with options={options}", result)
    if result.returncode != 0:
        assert "ambiguous" in result.stderr
        backup.restore_array("--hold", hold_name)
    backup.start_controllers()
    failures = backup.find_read_failures(contents)
    print(f"differences from the verified hold: {failures}")
    print(f"differences from the discarded data: {backup.find_read_failures(discarded_contents)}")
    return bool(failures)


run_main(detect_fault)
