"""`array hold` must not succeed for a hold whose strips were lost seconds before its activation.

Trigger: the final audit of shard 2 fails for 11 s. Meanwhile the bucket loses the held strips of shard 0, whose final
audit has ended.
Expected: the shards take the hold again, and it can be verified.
--control: the first listing of shard 3 fails instead, so the loss precedes the final audits.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from restore_support import Array, IS_CONTROL, MIB, VOLUMES, print_result, run_main, wait_until


def detect_fault():
    array = Array("array").start_array(drive_count=7)
    array_id = array.wait_until_healthy()["array_id"]
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    held_keys = [key for key in array.list_keys(f"{array_id}/strips/") if key.split("/")[3:4] == ["0000"]]

    def deny_listings(shard):
        array.set_denials([{"operations": ["LIST"], "prefix": f"{array_id}/strips/0000/{shard:04x}/"}])

    deny_listings(3)
    with ThreadPoolExecutor() as executor:
        command = executor.submit(array.run_cli, "array", "hold", "nightly", "--timeout", "60s", check=False)
        wait_until(lambda: array.get_status()["holds"], "the hold is pending")
        time.sleep(2)  # The other shards take the hold.
        if not IS_CONTROL:
            deny_listings(2)
        time.sleep(4)
        array.open_volume(VOLUMES[0]).trim(64 * MIB, 0)
        time.sleep(5)  # The drives drop their copies of held_keys.
        array.delete_keys(held_keys)
        time.sleep(2)
        array.set_denials([])
        hold = command.result()
    print_result("array hold", hold)
    print(array.describe_status())
    verification = array.verify_bucket("--hold", array.get_status()["holds"][0]["qualified_name"])
    print("verify:", verification.returncode, verification.stderr)
    return hold.returncode == 0 and "missing data" in verification.stderr


run_main(detect_fault)
