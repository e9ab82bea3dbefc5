"""`array adopt-bucket` must not accept old log devices, as it has no --accept-data-loss.

Trigger: drive group 0 starts on old copies of its disks, with every node at a new, empty bucket. Drive group
1 is current, and has the evidence. A script repeats `array adopt-bucket` from the start of the nodes until it
succeeds or names the old copies.
Expected: the command is refused, and the array serves nothing.
--control: the script starts 8 s later.
"""
import shutil
import subprocess
import time
from restore_support import Array, CONTROLLERS, IS_CONTROL, KIB, VOLUMES, WORK_DIRECTORY, print_result, run_main


def detect_fault():
    array = Array("production").start_array("log.device_size=32MiB", "store.flush_age=30s")
    new_bucket = Array("new").start_empty_bucket(drive_count=7)
    first_group = array.list_drives()[:7]
    array.create_volumes(*VOLUMES)
    array.fill_volumes(64 * KIB)
    array.kill_all_nodes()
    subprocess.run(["cp", "-a", *(array.directory / name for name in first_group), WORK_DIRECTORY], check=True)
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    array.wait_until_healthy()
    contents = array.fill_volumes(64 * KIB)
    time.sleep(5)
    array.kill_all_nodes()
    for name in first_group:
        shutil.rmtree(array.directory / name)
        (WORK_DIRECTORY / name).rename(array.directory / name)
    array.set_config_value("object_store.endpoint", new_bucket.get_endpoint())
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    time.sleep(8 if IS_CONTROL else 0)
    for _ in range(20):
        result = array.run_cli("array", "adopt-bucket", check=False)
        print_result("adopt-bucket", result)
        is_accepted = result.returncode == 0 or (array.get_status() or {}).get("is_serving")
        if is_accepted or "old copies" in result.stderr:
            break
        time.sleep(0.2)
    if not is_accepted:
        return False
    time.sleep(12)
    failures = array.find_read_failures(contents)
    print(f"read failures: {failures}\n{array.describe_status()[:600]}")
    return "wrong data" in failures.values()


run_main(detect_fault)
