"""A bucket outage that follows short ones stalls writes although the logs have room.

Trigger: a client writes at a constant rate far below that of flush. The bucket is silent several times, and answers for
a moment in between.
Expected: as in one long outage, writes keep their latency until the logs are 80% full.
--control makes one outage of the same total length.
"""
import os
import signal
import sys
import threading
import time

import store_support
import field

WRITE_SIZE = 64 * 1024
BYTES_PER_SECOND = 16 * field.MIB
OUTAGE_SECONDS = [3, 3, 3, 5, 10]
AVAILABLE_SECONDS = 0.3
MAX_LATENCY_SECONDS = 1.5


def interrupt_bucket():
    for duration in OUTAGE_SECONDS:
        store_support.send_signal(["object-store"], signal.SIGSTOP)
        time.sleep(duration)
        if "--control" not in sys.argv:
            store_support.send_signal(["object-store"], signal.SIGCONT)
        time.sleep(AVAILABLE_SECONDS)
    store_support.send_signal(["object-store"], signal.SIGCONT)


def detect_fault():
    field.start_array(
        "controller.write_buffer_size=32MiB",
        "log.device_size=256MiB",
        "store.strip_size=256KiB",
        "injection.object_latency=30ms",
    )
    field.run_cli("volume", "create", "ledger", "--size", "1GiB")
    store_support.wait_until_healthy()
    handle = field.open_volume("ledger")
    data, offset, max_latency = os.urandom(WRITE_SIZE), 0, 0
    fault = threading.Timer(2, interrupt_bucket)
    fault.start()
    start_time = due_time = time.monotonic()
    while fault.is_alive():
        time.sleep(max(0, due_time - time.monotonic()))
        request_time = time.monotonic()
        field.write_data(handle, data, offset, timeout=40)
        latency = time.monotonic() - request_time
        if latency > 0.5:
            print(f"at {request_time - start_time:.1f} s and {offset // field.MIB} MiB: latency={latency:.2f} s")
        max_latency = max(max_latency, latency)
        offset += WRITE_SIZE
        due_time = max(due_time + WRITE_SIZE / BYTES_PER_SECOND, time.monotonic() - 0.1)
    print(f"wrote {offset // field.MIB} MiB, max_latency={max_latency:.2f} s")
    return max_latency > MAX_LATENCY_SECONDS


field.run_main(detect_fault)
