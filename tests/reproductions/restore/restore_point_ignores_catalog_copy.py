"""A restored volume must have every write that was acknowledged before its printed restore point.

Trigger: one PUT of the catalog's root copy gets no reply; the bucket serves every other request. Within
object_store.request_timeout, `ledger` is resized and written beyond its old end, and `orders` is deleted, created again
and written. The shards flush and copy their roots. Then every node is lost.
Expected: each volume has its write, or its printed restore point precedes that write, or the restore is refused.
--control: the PUT is answered. --newest-shards is passed to the restore.
"""
# variants: --newest-shards
import datetime
import json
import sys
import time

from restore_support import Array, IS_CONTROL, MIB, print_result, run_main


def detect_fault():
    array = Array("array").start_array()
    array_id = array.get_status()["array_id"]
    array.create_volumes("ledger", "orders", size="1MiB")
    array.fill_volumes(volumes=["ledger", "orders"])
    array.wait_until_restorable()
    if not IS_CONTROL:
        array.set_denials([{"operations": ["PUT"], "prefix": f"{array_id}/{prefix}", "effect": "hang"}
                           for prefix in ["roots/ffff/", "points/"]])
    array.run_cli("volume", "resize", "ledger", "--size", "2MiB")
    time.sleep(0.5)
    array.set_denials([])
    array.run_cli("volume", "delete", "orders")
    array.create_volumes("orders", size="2MiB")
    array.run_cli("host", "clear-sessions", "127.0.0.1")
    contents = array.fill_volumes(2 * MIB, ["ledger", "orders"])
    acknowledgment_time = datetime.datetime.now(datetime.timezone.utc)
    print("the writes were acknowledged before", acknowledgment_time.isoformat())
    time.sleep(5)
    print(array.describe_status())

    array.kill_all_nodes()
    array.start_blank_drives()
    options = ["--newest-shards"] if "--newest-shards" in sys.argv else []
    result = array.restore_array(*options, "--json", check=False)
    if result.returncode != 0:
        print_result("array restore", result)
        return False
    array.start_controllers()
    failures = array.find_read_failures(contents)
    has_fault = False
    for volume in json.loads(result.stdout)["volumes"]:
        name = volume["name"]
        print(volume, f"size={array.open_volume(name).get_size()} read={failures.get(name, 'correct')}")
        if name in failures and volume["restore_point"] and volume["data"] == "complete":
            restore_time = datetime.datetime.fromisoformat(volume["restore_point"].replace("Z", "+00:00"))
            has_fault |= restore_time > acknowledgment_time
    return has_fault


run_main(detect_fault)
