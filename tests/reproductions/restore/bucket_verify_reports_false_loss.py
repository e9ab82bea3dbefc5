"""`array verify --bucket-only` must not report missing data for an array whose bucket is whole.

Trigger: the command runs while a client overwrites a 16 MiB volume. The bucket answers after 200 ms, and fails no
request.
Expected: no volume is reported as `missing`. A refusal of a running array, as `array restore` gives, is right too.
--control: the controllers are killed under the same load, before the command.
"""
import json
import os
import random
import threading
import time

import nbd

from restore_support import Array, CONTROLLERS, IS_CONTROL, KIB, MIB, run_binary, run_main, write_data

VOLUME_SIZE = 16 * MIB


def run_writes(handle, stop_event):
    data = os.urandom(64 * KIB)
    try:
        while not stop_event.wait(0.004):
            write_data(handle, data, random.randrange(0, VOLUME_SIZE, len(data)))
    except nbd.Error:
        pass


def detect_fault():
    array = Array("array").start_array(
        "injection.object_latency=200ms", "store.strip_size=64KiB", "array.shard_count=1"
    )
    array.create_volumes("ledger")
    array.fill_volumes(VOLUME_SIZE, ["ledger"])
    stop_event = threading.Event()
    threading.Thread(target=run_writes, args=(array.open_volume("ledger"), stop_event), daemon=True).start()
    time.sleep(15)
    if IS_CONTROL:
        array.kill_nodes(*CONTROLLERS)
    result = run_binary(
        "array", "verify", "--bucket-only", "--json", "--config", array.config_path, check=False, timeout=400
    )
    print(f"exit status {result.returncode}: {result.stderr}", "" if IS_CONTROL else array.describe_status())
    stop_event.set()
    reports = json.loads(result.stdout)["arrays"] if result.stdout else []
    return any(volume["data"] == "missing" for report in reports for volume in report["volumes"])


run_main(detect_fault)
