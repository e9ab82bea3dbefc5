"""One stray object whose segment number names a drive group that does not exist crashes both controllers.

Trigger: the bucket holds an object under the array's strip prefix whose key differs from a real one in its last digit.
Expected: the orphan sweep ignores or deletes it, and the array keeps serving.
--control uses a key that names an existing drive group.
"""
# expected-failure: strict
import os
import sys
import time
from pathlib import Path

import store_support
import field


def is_running(name):
    try:
        return Path(f"/proc/{field.get_node(name)['pid']}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    field.write_data(field.open_volume("ledger"), os.urandom(4096))
    field.wait_until_flushed()
    key = next(field.BUCKET_DIRECTORY.glob("*+strips+*")).name.replace("+", "/")
    stray_key = key[:-1] + (str(1 - int(key[-1])) if "--control" in sys.argv else "2")
    assert field.send_to_stand_in("PUT", f"/vdarray/{stray_key}", b"stray")[0] == 200
    field.write_data(field.open_volume("ledger"), os.urandom(4096))
    store_support.wait_until(lambda: not any(map(is_running, store_support.CONTROLLERS)), timeout=35)
    exited_nodes = [name for name in store_support.CONTROLLERS if not is_running(name)]
    print(f"stray_key={stray_key} exited_nodes={exited_nodes}")
    for name in exited_nodes:
        field.run_cli("cluster", "start-node", name, check=False)
    time.sleep(8 if exited_nodes else 0)
    print("running after a restart:", [name for name in store_support.CONTROLLERS if is_running(name)])
    return bool(exited_nodes)


field.run_main(detect_fault)
