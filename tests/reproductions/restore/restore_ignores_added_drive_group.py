"""A restore reports intact data as missing; `status` then says healthy, and that the source is no longer needed.

Trigger: the array expands from 7 to 14 drives between a hold and its copy, which lacks the catalog's root copy.
It is restored to 7 drives, with --newest-shards and --accept-data-loss as advised.

Expected: a refusal that asks for 14 drives, and a complete restore to 14. --control copies the catalog's root copy too.
"""
import time

from restore_support import IS_CONTROL, VOLUMES, Array, copy_bucket, print_result, run_main


def detect_fault():
    production = Array("production").start_array(drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    production.run_cli("array", "hold", "nightly")
    production.run_cli("cluster", "up", "--drive-count", 14)
    production.run_cli("array", "expand")
    production.wait_until_healthy()
    contents = production.fill_volumes()
    production.wait_until_restorable()
    time.sleep(5)
    copy_bucket(production, backup, *([] if IS_CONTROL else ["--exclude=/*/{roots/ffff,points}/**"]))
    production.run_cli("cluster", "down")
    backup.start_blank_drives()
    result = backup.restore_array("--newest-shards", "--accept-data-loss", check=False)
    print_result("restore", result)
    if result.returncode != 0:
        assert "14" in result.stderr and "drives" in result.stderr
        backup.run_cli("cluster", "down")
        larger_array = Array("larger").start_empty_bucket(drive_count=14)
        larger_array.set_config_value("restore_source.endpoint", backup.get_endpoint())
        backup.start_nodes("object-store")
        larger_array.start_blank_drives()
        larger_array.restore_array("--newest-shards")
        larger_array.start_controllers()
        return bool(larger_array.find_read_failures(contents))
    backup.start_controllers()
    time.sleep(3)
    is_source_needed = backup.get_status()["restore"]["is_source_needed"]
    print(f"is_source_needed={is_source_needed} {backup.describe_status()}")
    failures = backup.find_read_failures(contents)
    print(f"read failures: {failures}")
    return bool(failures) and not is_source_needed


run_main(detect_fault)
