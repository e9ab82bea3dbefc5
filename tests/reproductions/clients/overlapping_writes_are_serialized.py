"""Overlapping writes of one connection take one log round trip each, although no proof is pending.

Trigger: with injection.log_latency=5ms, a client with a generation pipelines 100 commits, each of which rewrites the
last sector of the previous one. Its proof is already complete.

Expected: they share log appends, and finish within 50 log round trips. With --control the commits do not overlap.
"""
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

WRITE_COUNT, WRITE_SIZE, LOG_LATENCY_MS = 100, 4096, 5


def measure_commit_milliseconds(handle):
    stride = WRITE_SIZE if IS_CONTROL else WRITE_SIZE - 512
    buffer = nbd.Buffer.from_bytearray(bytearray(b"x" * WRITE_SIZE))
    start_time = time.monotonic()
    cookies = [handle.aio_pwrite(buffer, index * stride) for index in range(WRITE_COUNT)]
    while handle.aio_in_flight():
        handle.poll(-1)
    assert all(handle.aio_command_completed(cookie) for cookie in cookies)
    return (time.monotonic() - start_time) * 1000


def detect_fault():
    with run_cluster({"injection.log_latency": f"{LOG_LATENCY_MS}ms"}) as cluster:
        cluster.create_volumes("data")
        with cluster.open_volume("data%3Fclient=db1&generation=1") as handle:
            handle.pwrite(bytes(WRITE_SIZE), 0)
            duration_ms = min(measure_commit_milliseconds(handle) for _ in range(5))
        print(f"{WRITE_COUNT} commits took {duration_ms:.0f} ms")
        return duration_ms > 50 * LOG_LATENCY_MS


if __name__ == "__main__":
    run_main(detect_fault)
