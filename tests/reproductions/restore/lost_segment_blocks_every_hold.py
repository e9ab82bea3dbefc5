"""If `array hold` times out and says that `status` gives the cause, `status` must mention the hold.

Trigger: one data segment of `damaged` is lost, from the bucket and the local disks. `ledger`, on another shard, is
whole. The nightly `array hold` runs.
Expected: the hold becomes active, or is refused at once, or a problem of `status` names it. The deletion of `damaged`,
which `status` advises, is accepted unless that problem names the hold.
--control: the segment's objects stay in the bucket.
"""
import shutil

from restore_support import IS_CONTROL, MIB, Array, print_result, qualified_names, run_main


def detect_fault():
    array = Array("array").start_array(drive_count=7)
    strips_prefix = array.get_status()["array_id"] + "/strips/"
    array.create_volumes("damaged", "ledger")
    array.fill_volumes(30 * MIB, ["damaged"])
    array.wait_until_restorable()
    segment = array.list_keys(strips_prefix)[1].split("/", 3)[3]
    array.fill_volumes(MIB, ["ledger"])
    array.wait_until_restorable()
    array.kill_all_nodes()
    if not IS_CONTROL:
        array.delete_keys(key for key in array.list_keys(strips_prefix) if key.endswith(segment))
    for name in array.list_drives():
        shutil.rmtree(array.directory / name / "data")
    array.start_nodes(*array.list_drives())
    array.start_controllers()
    expected = [] if IS_CONTROL else ["damaged"]
    array.wait_for_status(lambda status: status["redundancy"]["unreadable_volumes"] == expected, f"loss of {expected}")

    result = array.run_cli("array", "hold", "nightly", "--timeout", "20s", check=False)
    print_result("array hold", result)
    problems = array.describe_status()
    print(problems)
    print_result("verification of the hold", array.verify_bucket("--hold", qualified_names["nightly"]))
    print_result("volume delete", array.run_cli("volume", "delete", "damaged", "--force", check=False))
    return "still pending" in result.stderr and "nightly" not in problems


run_main(detect_fault)
