"""Writes that precede NBD_CMD_DISC are dropped if one of them waits for memory.

Trigger: a libnbd client submits 32 writes of 1 MiB and one of 4 KiB with nbd_aio_pwrite, and calls nbd_shutdown, which
sends NBD_CMD_DISC, shuts down the sending direction of the socket, and waits for the replies. Nothing fails.

Expected: every write is executed and answered. With --control the client waits for the replies before nbd_shutdown.
"""
import contextlib
import os
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main

CASES = {
    "one-large": [32 * harness.MIB, 4096],
    "two-large": [16 * harness.MIB] * 2 + [4096],
    "many": [harness.MIB] * 32 + [4096],
    "many-small": [64 * 1024] * 1024,
}


def write_and_disconnect(uri, data, sizes):
    """Returns the number of writes that libnbd reports as failed."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    cookies, offset = [], 0
    for size in sizes:
        cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data[offset:offset + size])), offset))
        offset += size
    while IS_CONTROL and handle.aio_in_flight():
        handle.poll(-1)
    with contextlib.suppress(nbd.Error):
        handle.shutdown()
    failure_count = 0
    for cookie in cookies:
        try:
            failure_count += not handle.aio_command_completed(cookie)
        except nbd.Error:
            failure_count += 1
    return failure_count


def detect_fault():
    has_fault = False
    with run_cluster() as cluster:
        for name, sizes in CASES.items():
            cluster.create_volumes(name)
            expected = os.urandom(sum(sizes))
            failure_count = write_and_disconnect(cluster.get_nbd_uri(name), expected, sizes)
            time.sleep(2)
            actual = cluster.read_volume(name, len(expected))
            offsets = range(0, len(expected), 4096)
            missing_count = sum(
                actual[offset:offset + 4096] != expected[offset:offset + 4096] for offset in offsets
            )
            print(f"{name}: {failure_count} of {len(sizes)} writes failed, {missing_count} blocks were not written")
            has_fault |= missing_count > 0
    return has_fault


if __name__ == "__main__":
    run_main(detect_fault)
