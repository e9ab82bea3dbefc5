"""Replies that are queued when NBD_CMD_DISC arrives are dropped if the client also shuts down its output.

Trigger: a libnbd client submits 16 reads of 1 MiB, does not poll for 0.5 s, and calls nbd_shutdown, which sends
NBD_CMD_DISC, shuts down the sending direction, and waits for the replies. No node or link is faulty.
Expected (NBD protocol, docs/guarantees.md): every request that precedes NBD_CMD_DISC is answered.
--control: nbd_shutdown follows the reads at once, so that they are still unanswered when NBD_CMD_DISC arrives.
"""
import contextlib
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main

READ_COUNT, TRIAL_COUNT = 16, 5


def count_failed_reads(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    buffers = [nbd.Buffer(harness.MIB) for _ in range(READ_COUNT)]
    cookies = [handle.aio_pread(buffer, index * harness.MIB) for index, buffer in enumerate(buffers)]
    if not IS_CONTROL:
        time.sleep(0.5)
    with contextlib.suppress(nbd.Error):
        handle.shutdown()
    success_count = 0
    for cookie in cookies:
        with contextlib.suppress(nbd.Error):
            success_count += handle.aio_command_completed(cookie)
    return READ_COUNT - success_count


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        cluster.write_volume("data", b"d" * READ_COUNT * harness.MIB)
        counts = [count_failed_reads(cluster.get_nbd_uri("data")) for _ in range(TRIAL_COUNT)]
        print(f"failed reads of {READ_COUNT} per trial: {counts}, expected 0 in each")
        return any(counts)


run_main(detect_fault)
