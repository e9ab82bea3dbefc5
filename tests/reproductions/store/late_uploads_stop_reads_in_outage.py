"""Reads stop in a bucket outage with every node up, because 3 drives each had a late upload just before the outage.

Trigger: one PUT hangs on each of 3 drives of a drive group. The controller bypasses them, and uploads their strips of
the next segment itself. The bucket stops answering at the first refill request, so the drives have 4 of its 7 strips.
Expected (docs/outages.md): every block is readable, as no drive has failed. --control delays only 2 drives per group.
"""
import os
import re
import sys
import threading

import field

READ_SIZE, WRITE_SIZE = 16 * 1024, 256 * 1024
LATE_DRIVE_COUNT = 2 if "--control" in sys.argv else 3
armed_drive_indexes, delayed_drive_indexes = set(), set()
has_outage_started, has_outage_ended = threading.Event(), threading.Event()


def intercept_request(method, target):
    """Delays the first strip upload of each armed drive, and every request from the next strip download onwards."""
    if match := re.search(r"/strips/([0-9a-f]{4})/", target.partition("?")[0]):
        drive_index = int(match[1], 16)
        if method == "GET" and delayed_drive_indexes:
            has_outage_started.set()
        elif method == "PUT" and drive_index in armed_drive_indexes:
            armed_drive_indexes.discard(drive_index)
            delayed_drive_indexes.add(drive_index)
            has_outage_ended.wait()
    if has_outage_started.is_set():
        has_outage_ended.wait()


def find_stalled_offset(data, timeout):
    handle = field.open_volume("ledger", timeout=60)
    for offset in range(0, len(data), READ_SIZE):
        try:
            actual = field.read_data(handle, READ_SIZE, offset, timeout)
        except TimeoutError:
            return offset
        assert actual == data[offset:offset + READ_SIZE], f"wrong data at {offset=}"
    return None


def detect_fault():
    field.start_array()
    field.run_cli("cluster", "down")
    field.start_array(f"object_store.endpoint={field.start_proxy(intercept_request)}", "store.flush_age=50ms")
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    handle, data = field.open_volume("ledger", timeout=60), bytearray()
    for _ in range(3):  # A round has no effect unless a flush starts during the bypass.
        if has_outage_started.wait(4):  # Peak latencies extend a strip's deadline for 4 s.
            break
        armed_drive_indexes.update(index for index in range(len(field.DRIVES)) if index % 7 < LATE_DRIVE_COUNT)
        for _ in range(20):
            data += os.urandom(WRITE_SIZE)
            field.write_data(handle, data[-WRITE_SIZE:], len(data) - WRITE_SIZE, timeout=60)
            if has_outage_started.wait(0.08):
                break
    print(f"a refill request started the outage: {has_outage_started.wait(4)}")
    has_outage_started.set()
    stalled_offset = find_stalled_offset(data, timeout=15)
    print(f"{stalled_offset=}", field.describe_status())
    has_outage_ended.set()
    assert find_stalled_offset(data, timeout=60) is None, "a read has waited for 60 s after the outage"
    return stalled_offset is not None


field.run_main(detect_fault)
