"""The runbook's `array verify --quick` reports unreadable volumes after every missing object has been put back.

Trigger: a restored array starts while its source lacks objects, and a client's read fails. The objects are put back.
Expected (docs/operations.md, "Data is unrecoverable"): the command exits 0, because all data is whole afterwards.
--control removes no object.
"""
import time

from restore_support import IS_CONTROL, VOLUMES, Array, print_result, run_main, wait_until


def detect_fault():
    array = Array("production").start_array("store.strip_size=64KiB")
    array.create_volumes(*VOLUMES)
    contents = array.fill_volumes()
    array.wait_until_restorable()
    source_id = array.get_status()["array_id"]
    array.kill_all_nodes()
    array.start_blank_drives()
    array.restore_array()
    keys = [] if IS_CONTROL else array.list_keys(f"{source_id}/strips/")
    objects = {key: array.send_bucket_request("GET", f"/vdarray/{key}") for key in keys}
    array.delete_keys(objects)
    array.start_controllers()
    print("read failures before:", array.find_read_failures(contents))
    time.sleep(5)
    for key, data in objects.items():
        array.send_bucket_request("PUT", f"/vdarray/{key}", data)
    result = array.run_cli("array", "verify", "--quick", check=False)
    print_result("verify", result)
    wait_until(lambda: not array.find_read_failures(contents), "every volume is readable")
    return result.returncode != 0


run_main(detect_fault)
