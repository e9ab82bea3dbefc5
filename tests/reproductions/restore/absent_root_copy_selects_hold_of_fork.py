"""A shard without a root copy in a backup is restored from a discarded fork's hold, not from the later, verified one.

Trigger: a fork restarts its controllers, which raises shard epochs, creates a hold, and is discarded as documented.
The array restarts its follower, and makes a nightly backup. The root copies of the data shards vanish during
that copy, as those of busy shards do. All clocks are correct.
Expected: a restore without --hold has the writes from before the array's hold, or refuses because it is ambiguous.
--control omits the fork's hold.
"""
import json
import shutil
import subprocess
import time

from restore_support import CONTROLLERS, IS_CONTROL, MIB, WORK_DIRECTORY, Array, copy_bucket, print_result, run_main

VOLUMES = ["ledger", "orders"]


def start_all_nodes(array):
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    array.wait_until_healthy()


def find_follower(array, array_id):
    array.wait_until_restorable()
    catalog_epoch = int(array.list_keys(f"{array_id}/roots/ffff/")[-1].split("/")[-1].split("-")[0], 16)
    return CONTROLLERS[1 - (catalog_epoch >> 32 & 1)]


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
    fork_contents = production.fill_volumes(MIB, VOLUMES)
    if not IS_CONTROL:
        production.run_cli("array", "hold", "experiment")
    production.kill_all_nodes()
    for name in production.list_drives():
        shutil.rmtree(production.directory / name)
        (WORK_DIRECTORY / name).rename(production.directory / name)
    production.delete_keys(production.list_keys(f"{array_id}/roots/") + production.list_keys(f"{array_id}/points/"))
    start_all_nodes(production)
    for _ in range(5):
        follower = find_follower(production, array_id)
        production.kill_nodes(follower)
        time.sleep(2)
        production.start_nodes(follower)
        production.wait_until_healthy()
    for index in range(8):  # Advances the catalog's version, as 4 minutes of uptime do.
        production.create_volumes(f"spare-{index}")

    contents = production.fill_volumes(MIB, VOLUMES)
    hold_name = json.loads(production.run_cli("array", "hold", "nightly", "--json").stdout)["qualified_name"]
    production.wait_until_restorable()
    copy_bucket(production, backup, "--ignore-existing", "--exclude=/*/{roots/000*,points}/**")
    assert backup.verify_bucket("--hold", hold_name).returncode == 0
    production.kill_all_nodes()
    print("\n".join(backup.list_keys(f"{array_id}/holds/") + backup.list_keys(f"{array_id}/roots/")))
    backup.start_blank_drives()
    result = backup.restore_array(check=False)
    print_result(f"restore of a backup with {hold_name}", result)
    if result.returncode != 0:
        assert "ambiguous" in result.stderr
        backup.restore_array("--hold", hold_name)
    backup.start_controllers()
    failures = backup.find_read_failures(contents)
    print(f"differences from the verified hold: {failures}")
    print(f"differences from the fork's data: {backup.find_read_failures(fork_contents)}")
    return bool(failures)


run_main(detect_fault)
