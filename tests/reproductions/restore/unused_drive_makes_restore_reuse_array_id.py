"""A restore must not take the id and prefix of an array that has served.

Trigger: array A is restored as B. drive-05 stops before B's controllers start, and a blank drive replaces it. B serves
and flushes new data. Every node of B is then lost, and `array restore` runs on 13 blank drives and the first drive-05.
Expected: the restore is refused, or has the data of B. No object of B is deleted.
--control: the first drive-05 is wiped too.
"""
import shutil
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, VOLUMES, WORK_DIRECTORY, print_result, run_main


def detect_fault():
    array = Array("array").start_array()
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    array.start_blank_drives()
    array.restore_array()

    array.kill_nodes("drive-05")
    (array.directory / "drive-05").rename(WORK_DIRECTORY / "unused-drive")
    array.start_nodes("drive-05")
    array.start_controllers()
    array_id = array.wait_until_healthy()["array_id"]
    contents = array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    assert array.verify_bucket("--array-id", array_id).returncode == 0, "the restore point of B is not whole"
    strip_keys = set(array.list_keys(f"{array_id}/strips/"))

    array.start_blank_drives()
    if not IS_CONTROL:
        array.kill_nodes("drive-05")
        shutil.rmtree(array.directory / "drive-05")
        (WORK_DIRECTORY / "unused-drive").rename(array.directory / "drive-05")
        array.start_nodes("drive-05")
    result = array.restore_array(check=False)
    print_result(f"array restore after the loss of array {array_id}", result)
    if result.returncode != 0:
        array.kill_all_nodes()
        array.start_blank_drives()
        array.restore_array("--array-id", array_id)
    array.start_controllers()
    time.sleep(5)
    print(array.describe_status())
    array.kill_nodes(*CONTROLLERS)
    array.start_controllers()
    time.sleep(5)
    failures = array.find_read_failures(contents)
    deleted_keys = strip_keys - set(array.list_keys())
    print("after a restart of the controllers:", array.describe_status())
    print("volumes without the data of B:", failures)
    print(f"deleted strips of B: {len(deleted_keys)} of {len(strip_keys)}")
    return bool(failures or deleted_keys)


run_main(detect_fault)
