"""Requests that precede NBD_CMD_DISC get no reply, and with a generation they are not executed.

Trigger: a libnbd client submits 8 writes with nbd_aio_pwrite and calls nbd_shutdown, which sends NBD_CMD_DISC, shuts
down the sending direction of the socket, and waits for the replies. Nothing fails.

Expected: "a request that precedes a received NBD_CMD_DISC is executed", on a plain export and on one with a generation.
Missing replies are printed, and do not change the exit status. With --control the client waits for the replies before
it calls nbd_shutdown.
"""
import contextlib
import os
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

WRITE_COUNT, TRIAL_COUNT, BLOCK_SIZE = 8, 10, 4096


def write_and_disconnect(uri, blocks):
    """Returns the number of writes that libnbd reports as failed."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pread(BLOCK_SIZE, 0)
    cookies = [
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), index * BLOCK_SIZE)
        for index, block in enumerate(blocks)
    ]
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
        cluster.create_volumes("data")
        for export in ["data", "data%3Fclient=db1&generation={}"]:
            failure_count = missing_count = 0
            for trial in range(TRIAL_COUNT):
                blocks = [os.urandom(BLOCK_SIZE) for _ in range(WRITE_COUNT)]
                failure_count += write_and_disconnect(cluster.get_nbd_uri(export.format(trial), trial % 2), blocks)
                time.sleep(0.3)
                missing_count += sum(
                    cluster.read_volume("data", BLOCK_SIZE, index * BLOCK_SIZE) != block
                    for index, block in enumerate(blocks)
                )
            print(
                f"{export}: of {WRITE_COUNT * TRIAL_COUNT} writes, "
                f"{failure_count} failed and {missing_count} were not executed"
            )
            has_fault |= missing_count > 0
    return has_fault


if __name__ == "__main__":
    run_main(detect_fault)
