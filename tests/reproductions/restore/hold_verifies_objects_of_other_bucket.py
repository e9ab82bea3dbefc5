"""A drive that is known to reach a stale copy must not verify a hold's objects there.

Trigger: 3 drives restart with the endpoint of a backup copy, and `status` names them. Their strip objects in the
array's bucket have wrong contents of the right size.
Expected: `array hold` fails, or `array verify --bucket-only --hold` succeeds.
--control: the 3 drives restart with the array's endpoint.
"""
from restore_support import IS_CONTROL, VOLUMES, Array, copy_bucket, print_result, qualified_names, run_main


def detect_fault():
    array = Array("production").start_array("log.device_size=32MiB", drive_count=7)
    backup = Array("backup").start_empty_bucket(drive_count=7)
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.wait_until_healthy()
    copy_bucket(array, backup)
    array.set_config_value("object_store.endpoint", (array if IS_CONTROL else backup).get_endpoint())
    for name in array.list_drives()[:3]:
        array.kill_nodes(name)
        array.start_nodes(name)
        array.run_cli("status", "--wait-until-healthy", "4s", check=False)
    array.set_config_value("object_store.endpoint", array.get_endpoint())
    copy_bucket(array, backup, "--include=*/strips/**")
    print("wrong_bucket_nodes:", array.get_status()["redundancy"]["wrong_bucket_nodes"])
    for index in range(3):
        for key in array.list_keys(f"{array.get_status()['array_id']}/strips/{index:04}/"):
            size = len(array.send_bucket_request("GET", f"/vdarray/{key}"))
            array.send_bucket_request("PUT", f"/vdarray/{key}", bytes(size))
    hold = array.run_cli("array", "hold", "nightly", "--timeout", "8s", check=False)
    print_result("hold", hold)
    if hold.returncode != 0:
        return False
    verification = array.verify_bucket("--hold", qualified_names["nightly"])
    print_result("verify", verification)
    return verification.returncode != 0


run_main(detect_fault)
