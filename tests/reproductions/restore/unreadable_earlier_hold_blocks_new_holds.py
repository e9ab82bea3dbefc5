"""`array hold` must not depend on an object that only an earlier hold needs.

Trigger: the bucket refuses GET requests for the catalog copy of an earlier hold, as for an archived object.
Expected: a new hold becomes active within 40 s.
--control: no request is refused.
"""
from restore_support import Array, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    array = Array("array").start_array(drive_count=7)
    array_id = array.wait_until_healthy()["array_id"]
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.run_cli("array", "hold", "monthly")
    array.fill_volumes()
    array.wait_until_restorable()
    if not IS_CONTROL:
        array.set_denials([{"operations": ["GET"], "prefix": array.list_keys(f"{array_id}/holds/")[-1]}])
    hold = array.run_cli("array", "hold", "nightly", "--timeout", "40s", check=False)
    print_result("array hold nightly", hold)
    print(array.describe_status())
    return hold.returncode != 0


run_main(detect_fault)
