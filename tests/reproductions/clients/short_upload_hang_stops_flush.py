"""The uploads of one second hang, and flush then stops for object_store.request_timeout, so small logs fill.

Trigger: under a steady write load, the bucket never answers the PUT requests that arrive within 1 s.

Expected: flush catches up within 10 s. --control pauses the bucket for 1 s.
"""
import os
import threading
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

FAULT_START, FAULT_DURATION, LOAD_DURATION, MAX_STALL = 3, 1, 5, 10


def detect_fault():
    with run_cluster({"store.flush_age": "200ms"}) as cluster:
        def inject_fault():
            if IS_CONTROL:
                cluster.pause_nodes(harness.OBJECT_STORE)
            else:
                cluster.set_bucket_denials([{"operations": ["PUT"], "effect": "hang"}])
            time.sleep(FAULT_DURATION)
            cluster.resume_nodes(harness.OBJECT_STORE)
            cluster.set_bucket_denials([])

        cluster.create_volumes("data")
        data, write_count = os.urandom(harness.MIB), 0
        threading.Timer(FAULT_START, inject_fault).start()
        deadline = time.monotonic() + LOAD_DURATION
        with cluster.open_volume("data") as handle:
            while time.monotonic() < deadline:
                handle.pwrite(data, write_count % 64 * harness.MIB)
                write_count += 1
                time.sleep(0.025)
        cluster.wait_until_flushed()
        flush_duration = time.monotonic() - deadline
        print(f"write_count={write_count} flush_duration={flush_duration:.1f} s")
        return flush_duration > MAX_STALL


run_main(detect_fault)
