"""`array adopt-bucket` must fill the new bucket, or be refused.

Trigger: in the runbook "A node reaches another bucket", 4 of 14 drives start with the previous configuration file.
Expected: the advised command is refused, or the new bucket receives strips.
--control: 3 drives have the previous file.
"""
import time
from common import wait_until
from restore_support import Array, CONTROLLERS, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    array = Array("production").start_array("log.device_size=32MiB")
    new_bucket = Array("new").start_empty_bucket(drive_count=7)
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    updated_count = 11 if IS_CONTROL else 10
    array.start_nodes(*array.list_drives()[updated_count:])
    array.set_config_value("object_store.endpoint", new_bucket.get_endpoint())
    array.start_nodes(*array.list_drives()[:updated_count], *CONTROLLERS)
    array.wait_for_status(lambda status: status["redundancy"]["wrong_bucket_nodes"], "a node is at another bucket")
    time.sleep(3)
    print("status advises adopt-bucket:", "adopt-bucket" in array.describe_status())
    result = array.run_cli("array", "adopt-bucket", check=False)
    print_result("adopt-bucket", result)
    if result.returncode != 0:
        return False
    wait_until(lambda: any("/strips/" in key for key in new_bucket.list_keys()), timeout=20)
    strip_count = sum("/strips/" in key for key in new_bucket.list_keys())
    print(f"strip_count={strip_count} wrong_bucket_nodes={array.get_status()['redundancy']['wrong_bucket_nodes']}")
    return strip_count == 0


run_main(detect_fault)
