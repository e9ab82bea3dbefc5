"""A read from the bucket waits for its strip's object, although the segment's other objects can rebuild the data.

Trigger: the drives of drive group 1 are down, so a volume whose log is on drive group 0 reads some blocks from the
bucket. One GET is never answered. Every other request is answered at once.

Expected: the read is rebuilt from the other objects, and ends within 10 s.
--error answers every GET of that one object with 500 instead.
--control answers every GET of that object with 404 NoSuchKey.
"""
# variants: --error
import os
import sys
import threading
import time

from field import (DRIVES, MIB, VOLUMES, open_volume, read_data, run_cli, run_main, start_array,
                   start_proxy, wait_until_flushed, write_data)

RANGE_COUNT = 32
is_armed = threading.Event()
failing_targets = []


def intercept_request(method, target):
    if not is_armed.is_set() or method != "GET" or "/strips/" not in target:
        return None
    is_first_request = not failing_targets
    if is_first_request:
        failing_targets.append(target)
    if target != failing_targets[0]:
        return None
    if "--control" in sys.argv:
        return 404, b"<Error><Code>NoSuchKey</Code></Error>"
    if "--error" in sys.argv:
        return 500, b"<Error><Code>InternalError</Code></Error>"
    if is_first_request:
        time.sleep(60)
    return None


def detect_fault():
    # A small drive group gets no preference, so both receive segments.
    start_array("drive.data_capacity=64MiB", f"object_store.endpoint={start_proxy(intercept_request)}")
    run_cli("volume", "create", VOLUMES[0], "--size", "1G")
    handle, data = open_volume(VOLUMES[0]), os.urandom(MIB)
    for index in range(RANGE_COUNT):
        write_data(handle, data, MIB * index)
    wait_until_flushed()
    for name in DRIVES[7:]:
        run_cli("cluster", "stop-node", name)
    is_armed.set()
    for index in range(RANGE_COUNT):
        try:
            assert read_data(handle, MIB, MIB * index, timeout=12) == data, f"range {index} has wrong data"
        except TimeoutError as error:
            print(f"range {index}: {error}; failing object: {failing_targets}")
            return True
    assert failing_targets, "no read used the bucket"
    return False


run_main(detect_fault)
