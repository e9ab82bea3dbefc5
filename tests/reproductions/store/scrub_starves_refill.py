"""Scrub has strict priority over refill, so a refill stops once scrub alone needs the whole refill rate.

Trigger: a drive's stored bytes over drive.scrub_interval exceed drive.refill_max_rate, and it loses its local disk.
Expected: the refill of about 30 MiB at 2 MiB/s ends, at worst a few times later than the 15 s that it needs alone.
--control uses the default drive.scrub_interval.
"""
import os
import shutil
import sys
import time

import field


def get_remaining_bytes():
    return field.get_status()["drives"][3]["refill_remaining_bytes"]


def detect_fault():
    scrub_settings = [] if "--control" in sys.argv else ["drive.scrub_interval=6s"]
    result = field.start_array(
        "drive.refill_min_rate=2MiB",
        "drive.refill_max_rate=2MiB",
        "store.strip_size=256KiB",
        *scrub_settings,
        check=False,
    )
    if "scrub_interval" in result.stderr and result.returncode != 0:
        return False  # The configuration is refused.
    assert result.returncode == 0, result.stderr
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle = field.open_volume("ledger")
    for index in range(30):
        field.write_data(handle, os.urandom(10 * field.MIB), index * 10 * field.MIB, timeout=60)
    field.wait_until_flushed()
    field.run_cli("cluster", "stop-node", "drive-03")
    shutil.rmtree(field.ARRAY_DIRECTORY / "drive-03" / "data")
    field.run_cli("cluster", "start-node", "drive-03")
    for elapsed_time in range(15, 91, 15):
        time.sleep(15)
        remaining_bytes = get_remaining_bytes()
        print(f"after {elapsed_time} s: refill_remaining_bytes={remaining_bytes}")
        if remaining_bytes == 0:
            return False
    print(field.describe_status())
    return True


field.run_main(detect_fault)
