"""With many shards on log devices of 100 operations per second, the takeovers time each other out for ever.

Trigger: an array with array.shard_count = 256 starts after a power cut. Each log device takes 10 ms per operation, a
hundredth of array.failure_timeout, and serves one at a time. All the takeovers together need about 6 s of that.

Expected: every shard has an owner within 90 s. --control has 128 shards.
"""
import time

from takeover_support import CONTROLLERS, DRIVES, run_main

INJECTION_SETTINGS = 'injection.log_latency = "10ms"\ninjection.log_queue_depth = 1\n'


def detect_bug(array, is_control):
    shard_count = 128 if is_control else 256
    array.start(f"array.shard_count={shard_count}")
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    array.config_path.write_text(INJECTION_SETTINGS + array.config_path.read_text())
    array.start_nodes(*DRIVES, *CONTROLLERS)
    start_time, owned_count = time.monotonic(), 0
    while owned_count < shard_count and time.monotonic() - start_time < 90:
        time.sleep(1)
        owned_count = sum(bool(shard["owner"]) for shard in (array.get_status(CONTROLLERS[0]) or {}).get("shards", []))
    print(f"{owned_count} of {shard_count} shards have an owner after {time.monotonic() - start_time:.0f} s")
    for problem in array.get_status(CONTROLLERS[0])["problems"][:3]:
        print(problem["description"][-220:], problem["action"])
    return owned_count < shard_count


run_main(detect_bug)
