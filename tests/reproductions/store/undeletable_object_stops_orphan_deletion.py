"""One object that cannot be deleted stops the deletion of all later orphans of its shard.

Trigger: the bucket denies the DELETE of one orphan strip, as for an object under a legal hold. 6 s after a takeover
has found it, a second orphan of the same shard appears, as a deposed owner's late upload does.
Expected (docs/storage.md): the second orphan is deleted by the next sweep, which is due within 30 s.
--control denies nothing.
"""
import json
import sys
import time

import store_support
import field


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    field.write_data(field.open_volume("ledger"), b"x" * 4096)
    field.wait_until_flushed()
    live_key = store_support.list_strip_objects(3)[0].name.replace("+", "/")
    denied_key, orphan_key = live_key[:-6] + "aa0000", live_key[:-6] + "bb0000"
    field.send_to_stand_in("PUT", f"/vdarray/{denied_key}", b"orphan")
    if "--control" not in sys.argv:
        field.send_to_stand_in("PUT", "/?denials", json.dumps([{"operations": ["DELETE"], "prefix": denied_key}]))
    field.run_cli("cluster", "stop-node", "controller-0")
    time.sleep(6)
    field.send_to_stand_in("PUT", f"/vdarray/{orphan_key}", b"orphan")
    orphan_path = field.BUCKET_DIRECTORY / orphan_key.replace("/", "+")
    is_deleted = store_support.wait_until(lambda: not orphan_path.exists(), 35)
    print(f"the second orphan is deleted: {is_deleted};", field.describe_status()[:400])
    return not is_deleted


field.run_main(detect_fault)
