"""`array verify --bucket-only --hold nightly` passes for a backup bucket that has no object of the production array.

Trigger: array A has a nightly backup. It is restored as B, and B is restored as C before B's first backup. The same
user on the same host creates hold nightly on C, and the copy transfers nothing. With --drill, A is restored once, as a
drill that becomes the production array.

Expected: the verification fails, because "the bucket has only earlier ones" (docs/recovery.md).
--control restores only once.
"""
# variants: --drill
import json
import sys

from restore_support import IS_CONTROL, MIB, Array, copy_bucket, print_result, qualified_names, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    production.create_volumes("ledger")
    production.fill_volumes(MIB, ["ledger"])
    production.run_cli("array", "hold", "nightly")
    copy_bucket(production, backup, "--ignore-existing")
    assert backup.verify_bucket("--hold", qualified_names["nightly"]).returncode == 0
    production.run_cli("array", "release", "nightly")
    array_id = production.get_status()["array_id"]
    for options in [[]] if IS_CONTROL else [["--drill"]] if "--drill" in sys.argv else [[], []]:
        production.wait_until_restorable()
        production.kill_all_nodes()
        production.start_blank_drives()
        array_id = json.loads(production.restore_array("--array-id", array_id, "--json", *options).stdout)["array_id"]
        production.start_controllers()
        production.wait_until_healthy()
    production.fill_volumes(MIB, ["ledger"])
    print_result(f"hold on array {array_id}", production.run_cli("array", "hold", "nightly"))
    assert not backup.list_keys(array_id)
    result = backup.verify_bucket("--hold", qualified_names["nightly"])
    print_result("verification of the copy that received nothing", result)
    return result.returncode == 0


run_main(detect_fault)
