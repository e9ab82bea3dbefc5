"""`status --wait-until-healthy` exits 0 after shards have moved, although a hold is known to lack objects.

Trigger: the bucket, with 100 ms of latency, loses objects that only a hold keeps. A controller is drained and resumed.
Expected (P7, docs/recovery.md): `status` stays `degraded`. --control omits the drain.
"""
import time

from restore_support import IS_CONTROL, Array, run_main, wait_until


def detect_fault():
    array = Array("production").start_array("injection.object_latency=100ms")
    array.create_volumes("other", "ledger")
    array.fill_volumes(volumes=["ledger"])
    array.run_cli("array", "hold", "nightly")
    owner = array.get_status()["shards"][3]["owner"]
    held_keys = [key for key in array.list_keys() if "/strips/" in key]
    array.run_cli("volume", "delete", "ledger", "--force", "--purge")
    time.sleep(8)

    def damage_hold():
        """The drives upload a strip again until collection has ended."""
        array.delete_keys(set(held_keys) & set(array.list_keys()))
        return "lost objects of hold" in array.describe_status()

    wait_until(damage_hold, "the hold is damaged", 120, interval=1)
    time.sleep(3)
    wait_until(damage_hold, "the hold stays damaged", 120, interval=1)
    exit_codes = []
    for _ in range(3):
        if not IS_CONTROL:
            array.run_cli("controller", "drain", owner, check=False)
            array.run_cli("controller", "resume", owner, check=False)
        exit_codes.append(array.run_cli("status", "--wait-until-healthy", "5s", check=False).returncode)
        time.sleep(3)
    print("exit codes:", exit_codes, array.describe_status())
    return 0 in exit_codes


run_main(detect_fault)
