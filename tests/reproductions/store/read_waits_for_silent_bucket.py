"""A read that has turned to a silent bucket never asks the drives again, and waits for object_store.request_timeout.

Trigger: two drives of a drive group are down, and the bucket does not answer. A third drive pauses for 300 ms, well
under array.failure_timeout.
Expected (docs/outages.md, "Reads never stop"): reads complete when that drive resumes.
--control leaves out the pause.
"""
# expected-failure: strict
import os
import random
import signal
import sys
import threading
import time

import store_support
import field

DATA_SIZE = 32 * field.MIB
MAX_EXPECTED_LATENCY = 5


def read_blocks(handle, stop_event, latencies):
    while not stop_event.wait(random.uniform(0, 0.1)):
        start_time = time.monotonic()
        field.read_data(handle, 4096, random.randrange(0, DATA_SIZE, 4096), timeout=90)
        latencies.append(time.monotonic() - start_time)


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    field.write_data(field.open_volume("ledger"), os.urandom(DATA_SIZE), timeout=60)
    field.wait_until_flushed()
    handles = [field.open_volume("ledger") for _ in range(16)]
    for name in ["drive-07", "drive-08"]:
        field.run_cli("cluster", "stop-node", name)

    stop_event, latencies = threading.Event(), []
    readers = [threading.Thread(target=read_blocks, args=(handle, stop_event, latencies)) for handle in handles]
    store_support.send_signal(["object-store"], signal.SIGSTOP)
    try:
        for reader in readers:
            reader.start()
        time.sleep(2)
        if "--control" not in sys.argv:
            store_support.send_signal(["drive-09"], signal.SIGSTOP)
            time.sleep(0.3)
            store_support.send_signal(["drive-09"], signal.SIGCONT)
        time.sleep(2)
        stop_event.set()
        for reader in readers:
            reader.join()
    finally:
        store_support.send_signal(["object-store"], signal.SIGCONT)
    slow_count = sum(latency > MAX_EXPECTED_LATENCY for latency in latencies)
    print(f"{len(latencies)} reads, {slow_count} over {MAX_EXPECTED_LATENCY} s, the longest {max(latencies):.1f} s")
    return slow_count > 0


field.run_main(detect_fault)
