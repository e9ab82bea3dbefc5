"""An object whose GET always fails is never uploaded again or rebuilt from parity, so a refill never ends.

Trigger: the bucket answers each GET of one strip's object with 500 until that key is written again, as a store does
for an object that fails its own checksum. Scrub passes over it. The strip's drive then loses its local disk.
Expected (docs/storage.md): scrub repairs the object from the local copy, or refill rebuilds it from the segment's 6
valid objects, and the array becomes healthy.
--control damages the object's bytes instead.
"""
# expected-failure: strict
import os
import shutil
import sys
import time

import store_support
import field

INTERNAL_ERROR = 500, b"<Error><Code>InternalError</Code><Message>The object is corrupted</Message></Error>"
unreadable_keys = set()
failed_requests = []


def intercept_request(method, target):
    key = target.split("?")[0].split("/", 2)[-1]
    if method == "PUT":
        unreadable_keys.discard(key)
    if method != "GET" or key not in unreadable_keys:
        return None
    failed_requests.append(key)
    return INTERNAL_ERROR


def detect_fault():
    field.start_array("drive.scrub_interval=3s")
    field.run_cli("cluster", "down")
    field.start_array(f"object_store.endpoint={field.start_proxy(intercept_request)}")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    field.write_data(field.open_volume("ledger"), os.urandom(20 * field.MIB), timeout=60)
    field.wait_until_flushed()
    store_support.wait_until_healthy()

    path = max(store_support.list_strip_objects(3), key=lambda path: path.stat().st_size)
    if "--control" in sys.argv:
        with open(path, "r+b") as file:
            file.write(os.urandom(4096))
    else:
        unreadable_keys.add(path.name.replace("+", "/"))
    time.sleep(15)
    print(f"after 5 scrub passes and {len(failed_requests)} failed GETs:", field.describe_status())

    field.run_cli("cluster", "stop-node", "drive-03")
    shutil.rmtree(field.ARRAY_DIRECTORY / "drive-03" / "data")
    field.run_cli("cluster", "start-node", "drive-03")
    time.sleep(2)
    result = field.run_cli("status", "--wait-until-redundant", "45s", check=False)
    print(f"after the refill, with {len(failed_requests)} failed GETs:", field.describe_status())
    return result.returncode != 0


field.run_main(detect_fault)
