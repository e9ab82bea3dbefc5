"""The verification step of "A copy of the bucket" in docs/recovery.md must fail if nothing was copied.

Trigger: the four commands succeed once. In their second run, with the same hold name, the backup bucket denies every
PUT. The procedure says that errors of rclone are expected.
Expected: `array verify --bucket-only --quick --hold nightly` on the backup exits with a status other than 0, or the
second `array hold nightly` is refused.
--control: the second run uses another hold name.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, copy_bucket, print_result, qualified_names, run_main


def detect_fault():
    production = Array("production").start_array()
    backup = Array("backup").start_empty_bucket()
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    production.run_cli("array", "hold", "nightly")
    copy_bucket(production, backup)
    assert backup.verify_bucket("--quick", "--hold", qualified_names["nightly"]).returncode == 0
    production.run_cli("array", "release", "nightly")

    hold_name = "nightly-2" if IS_CONTROL else "nightly"
    production.fill_volumes()
    backup.set_denials([{"operations": ["PUT"]}])
    keys = backup.list_keys()
    if production.run_cli("array", "hold", hold_name, check=False).returncode != 0:
        return False
    copy_bucket(production, backup, "--low-level-retries=1")
    assert backup.list_keys() == keys, "rclone copied objects despite the denial"
    result = backup.verify_bucket("--quick", "--hold", qualified_names[hold_name])
    print_result(f"array verify --bucket-only --quick --hold {hold_name}", result)
    return result.returncode == 0


run_main(detect_fault)
