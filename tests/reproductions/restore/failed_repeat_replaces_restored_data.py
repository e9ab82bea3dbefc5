"""A repetition of `array restore` that fails must not silently change the data of the restore that succeeded.

Trigger: `array restore` succeeds with the newest restore point. `array restore --hold old` then exits with 1, because
the bucket refuses PUT requests for a moment. The controllers are started.
Expected: the volumes have the data of the printed restore point, or the array does not serve until the command is
repeated.
--control: the second command is left out.
"""
from restore_support import Array, IS_CONTROL, print_result, run_main


def detect_fault():
    array = Array("array").start_array()
    array.create_volumes("ledger")
    array.fill_volumes(volumes=["ledger"])
    array.run_cli("array", "hold", "old")
    array.create_volumes("orders")
    contents = array.fill_volumes(volumes=["ledger", "orders"])
    array.wait_until_restorable()
    array.kill_all_nodes()
    array.start_blank_drives()
    print_result("array restore", array.restore_array())
    if not IS_CONTROL:
        array.set_denials([{"operations": ["PUT"]}])
        result = array.restore_array("--hold", "old", check=False)
        array.set_denials([])
        print_result("array restore --hold old", result)
        assert result.returncode != 0, "the restore succeeded despite the denial"
    try:
        array.start_controllers()
    except (TimeoutError, AssertionError):
        print("the array does not serve")
        return False
    array.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    failures = array.find_read_failures(contents)
    print("is_source_needed=false", array.describe_status())
    print("volumes without the data of the printed restore point:", failures)
    return bool(failures)


run_main(detect_fault)
