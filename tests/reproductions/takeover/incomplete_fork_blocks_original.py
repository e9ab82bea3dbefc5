"""An old fork that cannot serve keeps the original array from starting.

Trigger: all drives are copied, and the original then flushes more data. While the original is stopped, the copy starts
on another network without one of its drives. The original then starts on its current log devices.
Expected: the original serves. --control starts every drive of the fork, which is then refused.
"""
import os
import time

from fork_support import Fork
from takeover_support import CONTROLLERS, DRIVES, MIB, NbdClient, run_main


def detect_bug(array, is_control):
    array.start("store.flush_age=200ms", "log.device_size=32MiB")
    name = array.create_volumes(1)[0]["name"]
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    fork = Fork(array)
    array.start_nodes(*DRIVES, *CONTROLLERS)
    array.wait_until_healthy()
    data = os.urandom(MIB)
    NbdClient(name, 0).write_data(0, data)
    time.sleep(6)
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    fork_nodes = CONTROLLERS + (DRIVES if is_control else DRIVES[1:])
    fork.start_nodes(*fork_nodes)
    time.sleep(10)
    for controller in CONTROLLERS:
        print("fork:", fork.describe_status(controller)[:400])
    array.start_nodes(*DRIVES, *CONTROLLERS)
    time.sleep(45)
    print("original:", array.describe_status(CONTROLLERS[0]))
    try:
        return NbdClient(name, 0, timeout=3).read_data(0, MIB) != data
    except OSError as error:
        print(f"the read ended with {error!r}")
        return True


run_main(detect_bug)
