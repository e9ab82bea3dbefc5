"""A restore of a copied hold must not count the objects of a running source that has released that hold.

Trigger: the nightly copy stores the holds and roots, but no strip, and production releases the hold. A drill restores
that hold, with the backup bucket in [restore_source] and the production bucket in [object_store]. Production then
overwrites its volumes.
Expected: the restore is refused, or the drill reads the held data.
--control: the copy is complete.
"""
from restore_support import Array, IS_CONTROL, MIB, copy_bucket, print_result, run_main, wait_until


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    drill = Array("drill").start_empty_bucket(drive_count=7)
    strips_prefix = production.get_status()["array_id"] + "/strips/"
    production.create_volumes("ledger")
    contents = production.fill_volumes(16 * MIB, ["ledger"])
    production.run_cli("array", "hold", "nightly")
    held_keys = set(production.list_keys(strips_prefix))
    copy_bucket(production, drill, *([] if IS_CONTROL else ["--exclude=**/strips/**"]))
    production.run_cli("array", "release", "nightly")

    drill.set_config_value("object_store.endpoint", production.get_endpoint())
    drill.set_config_value("restore_source.endpoint", drill.get_endpoint())
    drill.start_blank_drives()
    result = drill.restore_array("--hold", "nightly", "--drill", check=False)
    print_result(f"restore of a backup with {len(drill.list_keys(strips_prefix))} strips", result)
    if result.returncode != 0:
        assert not IS_CONTROL, "the restore of a complete copy was refused"
        return False

    production.fill_volumes(16 * MIB, ["ledger"])
    wait_until(lambda: not held_keys <= set(production.list_keys(strips_prefix)), "production deletes a released strip")
    drill.start_nodes("controller-0", "controller-1")
    drill.wait_for_status(lambda status: status["is_serving"], "the drill serves")
    failures = drill.find_read_failures(contents)
    print(f"read failures: {failures}")
    return bool(failures)


run_main(detect_fault)
