"""The upgrade of a 28-drive array starts log moves that nobody requested, and with a slow bucket they hold writes
repeatedly.

Trigger: an array of 0.1.0 has 28 drives, continuous writes, and a bucket that takes 600 ms per request. It is upgraded
as CHANGELOG.md describes. `array expand` is never run.

Expected: the array opens as it is, and acknowledgments do not wait for the bucket.
--control has 21 drives.
"""
import time

from upgrade_support import (
    BINARY,
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    PREVIOUS_BINARY,
    Array,
    RandomLoad,
    log_message,
    run_main,
)


def detect_bug():
    assert PREVIOUS_BINARY, "VDARRAY_PREVIOUS is not set"
    array = Array(PREVIOUS_BINARY)
    array.start_cluster("log.device_size=48MiB", "injection.object_latency=600ms", drive_count=21 if IS_CONTROL else 28)
    load = RandomLoad(array.create_volumes(8, 4 * MIB), delay=0.05)
    time.sleep(6)
    log_message("longest request under 0.1.0, in s:", load.take_max_latency())
    array.stop_cluster()
    array.binary = BINARY
    array.start_cluster()
    array.wait_until_healthy(25)
    load.take_max_latency()
    latencies = []
    for _ in range(4):
        time.sleep(8)
        latencies.append(load.take_max_latency())
    description = array.describe_status()
    assert not load.stop_load(), load.errors
    failure_count = sum(array.read_log(name).count("the move of its log is postponed") for name in CONTROLLERS)
    log_message(description)
    log_message(f"failed moves: {failure_count}; longest request of each 8 s, in s: {latencies}")
    return "have yet to move" in description or failure_count > 0


run_main(detect_bug)
