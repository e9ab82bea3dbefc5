"""`array create` must not take the id and prefix of a running array.

Trigger: drive-05 stops between `array create` and the first start of the controllers, and a blank drive replaces it.
Later a second array is created in the same bucket, on 13 blank drives and the first drive-05.
Expected: the second `array create` is refused or makes a new id, and the first array stays restorable.
--control: the first drive-05 is not reused.
"""
import json
import time

from restore_support import Array, CONTROLLERS, IS_CONTROL, VOLUMES, WORK_DIRECTORY, print_result, run_binary, run_main


def detect_fault():
    production = Array("production").start_empty_bucket()
    staging = Array("staging").start_empty_bucket("array.name=staging")
    production.start_blank_drives()
    run_binary("array", "create", "--config", production.config_path)
    production.kill_nodes("drive-05")
    (production.directory / "drive-05").rename((WORK_DIRECTORY if IS_CONTROL else staging.directory) / "drive-05")
    production.start_nodes("drive-05")
    production.start_controllers()
    array_id = production.wait_until_healthy()["array_id"]
    production.create_volumes(*VOLUMES)
    production.fill_volumes()
    production.wait_until_restorable()
    time.sleep(4)
    strip_keys = set(production.list_keys(f"{array_id}/strips/"))

    staging.set_config_value("object_store.endpoint", production.get_endpoint())
    staging.start_nodes(*staging.list_drives())
    result = run_binary("array", "create", "--config", staging.config_path, check=False)
    print_result(f"array create beside array {array_id}", result)
    if result.returncode != 0:
        return False
    deleted_keys = set()
    for _ in range(2):
        staging.kill_nodes(*CONTROLLERS)
        staging.start_controllers()
        for _ in range(80):
            deleted_keys |= strip_keys - set(production.list_keys())
            time.sleep(0.05)
    print("production:", production.describe_status())
    print(f"live strips of production that were deleted: {len(deleted_keys)} of {len(strip_keys)}")
    result = production.verify_bucket("--array-id", array_id, "--json")
    volumes = json.loads(result.stdout)["arrays"][0]["volumes"]
    print("restorable volumes of production:", [volume["name"] for volume in volumes if volume["data"] == "complete"])
    return staging.get_status()["array_id"] == array_id


run_main(detect_fault)
