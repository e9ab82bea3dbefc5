"""A partial hold must keep the data that the array had not lost.

Trigger: one data segment of `damaged` is lost. While the manifest cannot be uploaded, `damaged` is discarded, and
the bucket loses the other held strips of its shard.
Expected: the shards take the hold again, as they do for a shard without an earlier loss, and it can be verified.
--control: the first segment's objects stay in the bucket.
"""
# expected-failure: non-strict
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from restore_support import Array, IS_CONTROL, MIB, print_result, run_main, wait_until


def detect_fault():
    array = Array("array").start_array(drive_count=7)
    array_id = array.get_status()["array_id"]
    array.create_volumes("damaged")
    array.fill_volumes(30 * MIB, ["damaged"])
    array.wait_until_restorable()
    strip_keys = array.list_keys(f"{array_id}/strips/")
    segment = strip_keys[1].split("/", 3)[3]
    array.kill_all_nodes()
    if not IS_CONTROL:
        array.delete_keys(key for key in strip_keys if key.endswith(segment))
    for name in array.list_drives():
        shutil.rmtree(array.directory / name / "data")
    array.start_nodes(*array.list_drives())
    array.start_controllers()
    expected = [] if IS_CONTROL else ["damaged"]
    array.wait_for_status(lambda status: status["redundancy"]["unreadable_volumes"] == expected, f"loss of {expected}")

    prefix = f"{array_id}/holds/"
    array.set_denials([{"operations": ["PUT"], "prefix": prefix}])
    with ThreadPoolExecutor() as executor:
        command = executor.submit(array.run_cli, "array", "hold", "nightly", "--timeout", "90s", check=False)
        wait_until(lambda: array.get_status()["holds"], "the hold is pending")
        time.sleep(2)  # The shards take the hold.
        array.open_volume("damaged").trim(64 * MIB, 0)
        time.sleep(5)  # The drives drop their copies of strip_keys.
        array.delete_keys(set(strip_keys) & set(array.list_keys(f"{array_id}/strips/")))
        array.set_denials([])
        print_result("array hold", command.result())
    hold = array.get_status()["holds"][0]
    verification = array.verify_bucket("--hold", hold["qualified_name"])
    print_result("verification of the hold", verification)
    return hold["state"] == "partial" and bool(array.list_keys(prefix))


run_main(detect_fault)
