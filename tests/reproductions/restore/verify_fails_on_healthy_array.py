"""`array verify` must succeed on an idle, healthy and whole array.

Trigger: the bucket answers each request after 50 ms plus a mean jitter of 20 ms, and fails none.
Expected: 10 runs of `array verify --quick` exit with 0.
--control: the bucket has no latency.
"""
import time

from restore_support import Array, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    settings = [] if IS_CONTROL else ["injection.object_latency=50ms", "injection.object_jitter=20ms"]
    array = Array("array").start_array(*settings)
    array.create_volumes(*VOLUMES)
    array.fill_volumes()
    array.wait_until_restorable()
    time.sleep(6)
    failure_count = 0
    for _ in range(10):
        array.wait_until_healthy()
        result = array.run_cli("array", "verify", "--quick", check=False)
        if result.returncode != 0:
            failure_count += 1
            print_result("array verify --quick", result)
        time.sleep(1)
    assert array.verify_bucket().returncode == 0, "the bucket is not whole"
    print(f"failure_count={failure_count} of 10")
    return failure_count > 0


run_main(detect_fault)
