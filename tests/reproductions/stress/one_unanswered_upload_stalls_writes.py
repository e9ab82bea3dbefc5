"""One unanswered PUT stops a shard's writes for object_store.request_timeout, with the logs far from full.

Trigger: one drive is down, so the controller uploads its strips. The bucket leaves a single one of those PUT requests
unanswered, and serves all others. One volume is written at 4 MiB/s, and another of its worker lightly.
Expected: no write waits for the bucket until the logs are 80% full.
--control answers every request. --outage leaves every request unanswered for as long, which delays no write.
"""
import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor

from field import (
    MIB,
    VOLUMES,
    VolumeWriter,
    get_node,
    get_status,
    open_volume,
    run_cli,
    run_main,
    start_array,
    start_proxy,
    write_data,
)

WRITE_SIZE = 64 * 1024
WRITE_INTERVAL = WRITE_SIZE / (4 * MIB)
FAULT_DURATION = 15
MAX_LATENCY = 2


class BucketFault:
    def __init__(self):
        self.key_part = None
        self.outage_end_time = 0
        self.unanswered_targets = []
        self.lock = threading.Lock()

    def intercept_request(self, method, target):
        time.sleep(max(0, self.outage_end_time - time.monotonic()))
        with self.lock:
            if method != "PUT" or not self.key_part or self.key_part not in target or self.unanswered_targets:
                return None
            self.unanswered_targets.append(target)
        time.sleep(60)
        return 503, b""


def sample_log_fills(log_fills, stop_event):
    while not stop_event.wait(1):
        log_fills.append(
            max(
                drive["log_used_bytes"] / drive["log_capacity_bytes"]
                for drive in get_status()["drives"]
                if drive["log_capacity_bytes"]
            )
        )


def measure_latencies():
    handle, latencies, start_time = open_volume(VOLUMES[0]), [], time.monotonic()
    while time.monotonic() < start_time + FAULT_DURATION:
        send_time = time.monotonic()
        write_data(handle, os.urandom(WRITE_SIZE), len(latencies) * WRITE_SIZE, timeout=60)
        latencies.append(time.monotonic() - send_time)
        time.sleep(max(0, start_time + len(latencies) * WRITE_INTERVAL - time.monotonic()))
    return latencies


def detect_fault():
    # The client needs its own interpreter lock, which the proxy's threads would otherwise hold.
    with ProcessPoolExecutor(1) as executor:
        executor.submit(int).result()  # Forks before the proxy has threads and sockets.
        return run_writes(executor)


def run_writes(executor):
    fault = BucketFault()
    start_array("controller.write_buffer_size=32MiB", "log.device_size=128MiB")
    run_cli("cluster", "down")
    start_array(f"object_store.endpoint={start_proxy(fault.intercept_request)}")
    run_cli("volume", "create", *VOLUMES, "--size", "1GiB")
    volumes = json.loads(run_cli("volume", "list", "--json").stdout)
    shard = next(volume["shard"] for volume in volumes if volume["name"] == VOLUMES[0])
    os.kill(get_node("drive-03")["pid"], signal.SIGKILL)
    homes = [(entry["owner"], entry["worker"]) for entry in get_status()["shards"]]
    writers = [
        VolumeWriter(volume["name"], 0)
        for volume in volumes
        if volume["shard"] != shard and homes[volume["shard"]] == homes[shard]
    ]
    assert writers, "no other volume is on the same worker"
    time.sleep(3)
    log_fills, stop_event = [], threading.Event()
    threading.Thread(target=sample_log_fills, args=(log_fills, stop_event), daemon=True).start()
    if "--outage" in sys.argv:
        fault.outage_end_time = time.monotonic() + FAULT_DURATION
    elif "--control" not in sys.argv:
        fault.key_part = f"/strips/0003/{shard:04x}"
    latencies = executor.submit(measure_latencies).result()
    stop_event.set()
    for writer in writers:
        writer.stop_event.set()
    assert fault.unanswered_targets or not fault.key_part, f"no PUT had {fault.key_part} in its key"
    print(f"unanswered requests: {fault.unanswered_targets}")
    print(f"{len(latencies)} writes, the longest {max(latencies):.2f} s; the fullest log was {max(log_fills):.0%} full")
    assert (
        max(latencies) > MAX_LATENCY or len(latencies) > FAULT_DURATION / WRITE_INTERVAL / 2
    ), "the machine is too slow"
    return max(latencies) > MAX_LATENCY and max(log_fills) < 0.8


run_main(detect_fault)
