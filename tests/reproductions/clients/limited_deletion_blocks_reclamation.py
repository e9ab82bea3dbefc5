"""The deletion of a volume with a low bandwidth limit keeps all later deletions from freeing their space.

Trigger: an operator stops a client with `volume limit --bandwidth 1`, and then deletes its volume. The client had one
write of 64 KiB admitted under the limit. The operator then deletes another volume, which has no limit and holds 128
MiB. No node fails.

Expected: the live data falls below 1 MiB within 40 s. With --control the limit is removed before the first deletion.
"""
import os
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

DATA_SIZE = 128 * harness.MIB
TIMEOUT_SECONDS = 40


def detect_fault():
    with run_cluster({"store.flush_age": "200ms"}) as cluster:
        cluster.create_volumes("limited", "unlimited")
        cluster.write_volume("unlimited", os.urandom(DATA_SIZE))
        cluster.run_cli("volume", "limit", "limited", "--bandwidth", 1)
        for controller in range(2):
            cluster.write_volume("limited", os.urandom(64 * harness.KIB), controller=controller)
        cluster.wait_for_status(lambda status: status["capacity"]["live_bytes"] > DATA_SIZE, "the data is counted")
        if IS_CONTROL:
            cluster.run_cli("volume", "limit", "limited", "--bandwidth", 0)
        for name in ("limited", "unlimited"):
            cluster.run_cli("volume", "delete", name, "--purge")
        start_time = time.monotonic()
        while True:
            status, elapsed = cluster.get_status(), time.monotonic() - start_time
            live_bytes = status["capacity"]["live_bytes"]
            if live_bytes < harness.MIB or elapsed > TIMEOUT_SECONDS:
                break
            time.sleep(0.5)
        print(f"after {elapsed:.1f} s: live_bytes={live_bytes} volumes={list(cluster.list_volumes())} "
              f"health={status['health']}")
        return live_bytes >= harness.MIB


run_main(detect_fault)
