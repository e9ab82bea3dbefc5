"""The copy after a restore must keep within drive.refill_max_rate, "that refill never exceeds".

Trigger: an array with 128 MiB of data and drive.refill_max_rate=1MiB is restored.
Expected: no drive fills its local disk at over twice that rate.
--control: one drive is wiped and refilled, without a restore.
"""
import time

from restore_support import Array, IS_CONTROL, MIB, VOLUMES, run_main

MAX_RATE = MIB


def detect_fault():
    array = Array("array").start_array(f"drive.refill_max_rate={MAX_RATE}", "store.strip_size=256KiB")
    array.create_volumes(*VOLUMES)
    array.fill_volumes(16 * MIB)
    array.wait_until_restorable()
    if IS_CONTROL:
        array.kill_nodes("drive-00")
        start_time = time.monotonic()
        array.run_cli("cluster", "start-node", "drive-00", "--wipe")
    else:
        array.kill_all_nodes()
        array.start_blank_drives()
        array.restore_array()
        start_time = time.monotonic()
        array.start_controllers()
    status = array.wait_for_status(
        lambda status: status["health"] == "healthy" and status["drives"][0]["disk_used_bytes"] > 0, "refill has ended"
    )
    duration = time.monotonic() - start_time
    used_bytes = status["drives"][0]["disk_used_bytes"]
    print(f"drive-00 refilled {used_bytes / MIB:.1f} MiB in {duration:.1f} s: {used_bytes / duration / MIB:.1f} MiB/s")
    return used_bytes / duration > 2 * MAX_RATE


run_main(detect_fault)
