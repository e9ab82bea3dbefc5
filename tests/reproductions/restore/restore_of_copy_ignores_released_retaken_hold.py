"""A restore from a backup bucket stops using a retaken hold's later roots once the backup has the hold's release.

Trigger: the backup receives the root copies while a hold is pending. Production takes writes and loses a held root,
so the shards take the hold again. Its copy is verified. The hold is released, and the backup receives that catalog.
The root copies of the data shards vanish during the later copies, as those of busy shards do.
Expected: each shard comes from "the last hold that has it, even a released one", as its root is the later one.
--control omits the release.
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
    production = Array("production").start_array("array.shard_count=2", "store.flush_age=30s", drive_count=7)
    backup = Array("backup").start_empty_bucket("array.shard_count=2", drive_count=7)
    volumes = ["ledger", "orders"]
    production.create_volumes(*volumes)
    array_id = production.get_status()["array_id"]
    production.fill_volumes(MIB, volumes)
    hold_prefix = f"{array_id}/holds/{1:016x}/"
    # Keeps the hold pending, as the download of a large shard does.
    production.set_denials([{"operations": ["PUT"], "prefix": hold_prefix + "0001/"}])
    command = [BINARY, "array", "hold", "nightly", "--json", "--directory", production.directory]
    child_processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
    hold_process = child_processes[-1]
    held_keys = wait_until(lambda: production.list_keys(hold_prefix + "0000/"), "shard 0 has uploaded its held root")
    production.wait_until_restorable()
    copy_bucket(production, backup, "--ignore-existing")
    contents = production.fill_volumes(MIB, volumes)
    production.delete_keys(held_keys)
    production.set_denials([])
    hold_name = json.loads(hold_process.communicate(timeout=60)[0])["qualified_name"]
    copy_bucket(production, backup, "--ignore-existing", "--exclude=/*/roots/**")
    assert backup.verify_bucket("--hold", hold_name).returncode == 0
    if not IS_CONTROL:
        production.run_cli("array", "release", "nightly")
    production.wait_until_restorable()
    copy_bucket(production, backup, "--ignore-existing", "--include=/*/roots/ffff/**")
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
    print(f"differences from the hold: {failures}")
    return bool(failures)


run_main(detect_fault)
