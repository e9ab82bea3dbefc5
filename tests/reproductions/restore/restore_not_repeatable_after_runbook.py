"""`array restore` must be repeatable until a controller of the new array has started.

Trigger: the runbook "Three or more drives of a drive group are down" after a power cut: three blank drives start in
place of destroyed ones while the old controllers run, until `status` advises a restore. The controllers are stopped,
and the other 11 drives are wiped. `array restore` succeeds, and is repeated with --drill as its output suggests.
Expected: the repetition succeeds, or the first command refuses the three drives.
--control: the three replacement drives are wiped again too.
"""
from restore_support import Array, CONTROLLERS, IS_CONTROL, VOLUMES, print_result, run_main, wait_until


def detect_fault():
    array = Array("array").start_array()
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    array.kill_all_nodes()
    drives = array.list_drives()
    for name in drives[:3]:
        array.run_cli("cluster", "start-node", name, "--wipe")
    array.start_nodes(*drives[3:], *CONTROLLERS)
    wait_until(
        lambda: array.get_status() and "intact log devices" in array.describe_status(), "too few logs are intact"
    )
    print(array.describe_status())
    wiped_drives = drives if IS_CONTROL else drives[3:]
    array.kill_nodes(*CONTROLLERS, *wiped_drives)
    for name in wiped_drives:
        array.run_cli("cluster", "start-node", name, "--wipe")
    result = array.restore_array(check=False)
    print_result("array restore", result)
    if result.returncode != 0:
        return False
    result = array.restore_array("--drill", check=False)
    print_result("array restore --drill", result)
    return result.returncode != 0


run_main(detect_fault)
