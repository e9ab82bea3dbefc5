"""A commit waits behind its connection's whole checkpoint, if the log has not yet advanced beyond its first page.

Trigger: one NBD connection writes 1,000 scattered pages 5 times, and commits twice within one log page. Under a limit
of 80 IOPS it then submits 1,000 new pages, and commits again.

Expected (docs/scheduling.md): no commit waits for 5 s. With --control the log has advanced before the checkpoint.
"""
# expected-failure: non-strict
import random
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

PAGE = random.randbytes(8192)
TRIAL_COUNT = 5  # The bug depends on hash collisions.


def generate_offsets():
    return [index * len(PAGE) for index in random.sample(range(2**17, 99 * 2**17), 1000)]


def submit_pages(handle, offsets):
    for offset in offsets:
        handle.aio_pwrite(PAGE, offset)


def wait_for_replies(handle):
    while handle.aio_in_flight() > 0:
        handle.poll(50)


def measure_commit(handle, offset):
    start_time = time.monotonic()
    cookie = handle.aio_pwrite(PAGE, offset)
    while not handle.aio_command_completed(cookie):
        handle.poll(50)
    return time.monotonic() - start_time


def measure_trial(cluster, name):
    cluster.create_volumes(name, size="100GiB")
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(name))
    offsets = generate_offsets()
    for _ in range(5):
        submit_pages(handle, offsets)
        wait_for_replies(handle)
    for log_offset in range(0, 30 * 4096, 4096) if IS_CONTROL else [0, 0]:
        measure_commit(handle, log_offset)
    cluster.run_cli("volume", "limit", name, "--iops", 80)
    submit_pages(handle, generate_offsets())
    latency = measure_commit(handle, log_offset)
    cluster.run_cli("volume", "limit", name, "--iops", 0)
    wait_for_replies(handle)
    print(f"{name}: the commit took {latency:.2f} s")
    return latency


def detect_fault():
    with run_cluster() as cluster:
        return any(measure_trial(cluster, f"data-{index}") > 5 for index in range(TRIAL_COUNT))


run_main(detect_fault)
