"""Discards that are not aligned to 4 KiB allocate blocks in a volume that was never written.

Trigger: a client discards 5,000 adjacent ranges of 64 KiB from offset 512, as in a partition at an odd sector.

Expected: allocated_bytes stays 0, and `base:allocation` reports only holes. With --control the ranges start at 0.
"""
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

FIRST_OFFSET = 0 if IS_CONTROL else 512
RANGE_SIZE = 64 * harness.KIB


def detect_fault():
    with run_cluster({"store.flush_age": "200ms"}) as cluster:
        cluster.create_volumes("data")
        with cluster.open_volume("data") as handle:
            for index in range(5000):
                handle.trim(RANGE_SIZE, FIRST_OFFSET + index * RANGE_SIZE)
        cluster.wait_until_flushed()
        time.sleep(3)
        allocated_bytes = cluster.list_volumes()["data"]["allocated_bytes"]
        print(f"allocated_bytes={allocated_bytes}")
        print(harness.run_command("nbdinfo", "--map", "--totals", cluster.get_nbd_uri("data")).stdout, end="")
        return allocated_bytes > 0


run_main(detect_fault)
