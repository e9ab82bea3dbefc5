"""One slow drive in a new drive group makes every log move fail, and each attempt stalls a shard on healthy drives.

Trigger: `array expand` adds drive-14 to drive-20. The log device of drive-17 takes 200 ms per write. All other drives
are fast.

Expected: the logs move, or at least requests do not wait for the slow drive again and again.
--control has no slow drive.
"""
import time

from upgrade_support import CONTROLLERS, IS_CONTROL, MIB, Array, RandomLoad, log_message, run_main


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    load = RandomLoad(array.create_volumes(8, 4 * MIB), delay=0.02)
    settings = [] if IS_CONTROL else ["injection.slow_drive=drive-17", "injection.slow_drive_latency=200ms"]
    array.start_cluster(*settings, drive_count=21)
    array.run_cli("array", "expand")
    array.wait_until_healthy(20)
    load.take_max_latency()
    latencies = []
    for _ in range(5):
        time.sleep(6)
        latencies.append(load.take_max_latency())
    assert not load.stop_load(), load.errors
    failure_count = sum(array.read_log(name).count("did not store the root") for name in CONTROLLERS)
    description = array.describe_status()
    log_message(description)
    log_message(f"failed moves: {failure_count}; longest request of each 6 s, in s: {latencies}")
    return "have yet to move" in description and min(latencies) >= 0.2


run_main(detect_bug)
