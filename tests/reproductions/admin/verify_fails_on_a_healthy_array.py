"""`array verify --quick` exits 1 and names intact volumes on a healthy array whose bucket has ordinary latency.

Trigger: no fault. The bucket answers in 100 ms (OBJECT_LATENCY overrides it). `array verify --quick` runs 10 times,
each time on a healthy array. With --full, it runs without --quick.
Expected: it exits 0 every time.
--control reads the result of the same verification again 2 s later, which shows that nothing was missing.
"""
import json
import os
import sys
import time

import admin_support
import field


def detect_fault():
    latency = os.environ.get("OBJECT_LATENCY", "100ms")
    field.start_array(f"injection.object_latency={latency}")
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1G")
    field.fill_volumes()
    field.wait_until_flushed()
    errors = []
    for _ in range(10):
        admin_support.wait_until_healthy()
        if "--control" in sys.argv:
            verification = json.loads(field.run_cli("array", "verify", "--quick", "--json", check=False).stdout)
            time.sleep(2)
            verification = admin_support.call_api("GET", f"/v1/verifications/{verification['id']}")[1]
            if not verification["is_whole"] or verification["repaired_copy_count"]:
                errors.append(verification)
            continue
        result = field.run_cli("array", "verify", *([] if "--full" in sys.argv else ["--quick"]), check=False)
        if result.returncode != 0:
            errors.append(result.stderr.splitlines()[-1])
        time.sleep(1)
    print(f"  latency={latency}: {len(errors)} of 10 verifications failed: {errors[:1]}")
    return bool(errors)


field.run_main(detect_fault)
