"""A hold that `array hold` confirms must be restorable.

Trigger: the array is moved to an empty bucket with `array adopt-bucket`, as in docs/operations.md. `array hold` runs
while the drives upload their strips, which drive.refill_max_rate makes last about 30 s. Clients then overwrite the
volumes. No node or request fails.
Expected: `array hold` is refused, or waits, or its hold is whole once the drives have uploaded every strip.
--control: `array hold` runs after the upload.
"""
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, MIB, VOLUMES, print_result, run_main


def wait_until_uploaded(array):
    array.wait_for_status(lambda status: status["redundancy"]["absent_object_count"] == 0, "no object is absent", 120)


def detect_fault():
    array = Array("array").start_array("drive.refill_max_rate=1MiB")
    new_bucket = Array("new-bucket").start_empty_bucket()
    array.create_volumes(*VOLUMES)
    contents = array.fill_volumes(32 * MIB)
    array.wait_until_restorable()
    array.wait_until_healthy()
    array.kill_all_nodes()
    array.set_config_value("object_store.endpoint", new_bucket.get_endpoint())
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    array.wait_for_status(lambda status: "adopt-bucket" in str(status), "adopt-bucket is advised")
    array.run_cli("array", "adopt-bucket")
    array.wait_for_status(lambda status: status["redundancy"]["absent_object_count"] > 0, "the upload starts")
    time.sleep(2)
    if IS_CONTROL:
        array.wait_until_healthy(120)
    result = array.run_cli("array", "hold", "nightly", "--timeout", "100s", check=False)
    print_result("array hold nightly", result)
    if result.returncode != 0:
        return False
    array.fill_volumes(32 * MIB)
    array.wait_until_restorable()
    time.sleep(5)
    wait_until_uploaded(array)
    print(array.describe_status())

    array.kill_all_nodes()
    array.start_blank_drives()
    result = array.restore_array("--hold", "nightly", check=False)
    print_result("array restore --hold nightly", result)
    if result.returncode != 0:
        return True
    array.start_controllers()
    return bool(array.find_read_failures(contents))


run_main(detect_fault)
