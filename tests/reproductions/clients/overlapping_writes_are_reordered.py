"""Overlapping writes on one connection are applied out of arrival order while the connection proves itself.

Trigger: an NBD client opens a new generation, and pipelines 8 versions of one block, up to 0.3 ms apart. Nothing fails.
The same proof follows each takeover and each NVMe path change.

Expected: "overlapping writes start in arrival order", so the block holds the last version once all are acknowledged.
The NBD protocol itself promises no order. With --control the client first waits for one write to another block.
"""
import random
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

TRIAL_COUNT, VERSION_COUNT = 200, 8


def detect_fault():
    reordered_count = 0
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        for generation in range(TRIAL_COUNT):
            with cluster.open_volume(f"data%3Fclient=db1&generation={generation}", generation % 2) as handle:
                if IS_CONTROL:
                    handle.pwrite(bytes(4096), 2**20)
                interval = random.uniform(0, 300e-6)
                for version in range(1, VERSION_COUNT + 1):
                    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([version] * 4096)), 0)
                    time.sleep(interval)
                while handle.aio_in_flight():
                    handle.poll(-1)
                assert all(
                    handle.aio_command_completed(handle.aio_peek_command_completed()) for _ in range(VERSION_COUNT)
                )
                reordered_count += handle.pread(4096, 0)[0] != VERSION_COUNT
    print(f"in {reordered_count} of {TRIAL_COUNT} trials the block holds an earlier version")
    return reordered_count > 0


run_main(detect_fault)
