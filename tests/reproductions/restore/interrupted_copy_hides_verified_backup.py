"""An interrupted bucket copy must leave the previous, verified copy restorable.

Trigger: the four commands of "A copy of the bucket" in docs/recovery.md succeed once. In their second run, with the
same hold name, the production array and its bucket are lost while `rclone copy` runs.
Expected: `array restore --hold nightly` on the backup bucket, or another `--hold` argument that its error or its list
of holds offers, restores the data of the first copy, all of whose objects are still there.
--control: production is lost after the second `array hold`, before rclone starts.
"""
import re

from restore_support import (
    IS_CONTROL, MIB, VOLUMES, Array, copy_bucket, print_result, qualified_names, run_main, start_bucket_copy,
    wait_until,
)


def detect_fault():
    production = Array("production").start_array()
    backup = Array("backup").start_empty_bucket()
    array_id = production.get_status()["array_id"]
    production.create_volumes(*VOLUMES)
    first_contents = production.fill_volumes()
    production.run_cli("array", "hold", "nightly")
    copy_bucket(production, backup)
    assert backup.verify_bucket("--quick", "--hold", qualified_names["nightly"]).returncode == 0
    production.run_cli("array", "release", "nightly")

    production.fill_volumes(8 * MIB)
    production.run_cli("array", "hold", "nightly")
    production.wait_until_restorable()
    if not IS_CONTROL:
        hold_keys = set(production.list_keys(f"{array_id}/holds/"))
        strip_count = len(backup.list_keys(f"{array_id}/strips/"))
        # The order puts holds/ before strips/. Otherwise the copy can be complete before it is interrupted.
        copy_process = start_bucket_copy(production, backup, "--bwlimit=4M", "--check-first", "--order-by=name")
        wait_until(
            lambda: hold_keys <= set(backup.list_keys())
            and len(backup.list_keys(f"{array_id}/strips/")) > strip_count + 10,
            "rclone copies strips",
        )
        copy_process.kill()
    production.run_cli("cluster", "down")

    backup.start_blank_drives()
    result = backup.restore_array("--hold", "nightly", check=False)
    print_result("array restore --hold nightly", result)
    if result.returncode != 0:
        listing = backup.restore_array("--hold", "absent", check=False)
        print_result("array restore --hold absent", listing)
        print_result("array verify --bucket-only --quick", backup.verify_bucket("--quick"))
        offered_names = re.findall(r"(?:--hold|; hold) ([^\s;,]+)", result.stderr + listing.stderr)
        if all(
            backup.restore_array("--hold", name, check=False).returncode for name in set(offered_names) - {"nightly"}
        ):
            backup.restore_array("--hold", "nightly", "--accept-data-loss")
    backup.start_controllers()
    failures = backup.find_read_failures(first_contents)
    print("volumes without the data of the verified copy:", failures)
    return bool(failures)


run_main(detect_fault)
