"""Page reads and commits wait behind a whole backlog of random writes, if those pages were written recently.

Trigger: a plain NBD client writes 2,000 scattered 8 KiB pages. The volume is then limited to 80 IOPS, and the client
writes the same pages again, as the next checkpoint does. No node fails. With --reconnect the pages are written only
once, but the connection closes, and the client resends its unanswered writes. The stream detector takes each repetition
for a rewrite of a log's last block, so each becomes a flow of its own, and the limit's flows take turns.

Expected (RD6): no read or commit waits for 5 s. With --control the second backlog has other pages.
"""
# variants: --reconnect
import concurrent.futures
import random
import sys
import time

import nbd

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main

IOPS_LIMIT = 80
PAGE = random.randbytes(8192)
PAGE_COUNT = 2000


def generate_offsets():
    return [index * len(PAGE) for index in random.sample(range(2**17, 100 * 2**17), PAGE_COUNT)]


def submit_backlog(cluster, name, offsets):
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(name))
    for offset in offsets:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(PAGE)), offset)
    return handle


def measure_max_latency(cluster, name, is_write, duration):
    deadline, max_latency, offset = time.monotonic() + duration, 0, 0
    with cluster.open_volume(name) as handle:
        while (start_time := time.monotonic()) < deadline:
            handle.pwrite(PAGE, offset) if is_write else handle.pread(len(PAGE), random.randrange(512, 1024) * 2**20)
            offset += len(PAGE) // 2
            max_latency = max(max_latency, time.monotonic() - start_time)
    return max_latency


def measure_clients(cluster, name, backlog_handle, label):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(measure_max_latency, cluster, name, is_write, 2) for is_write in (False, True)]
        while not all(future.done() for future in futures):
            backlog_handle.poll(50)
    read_latency, commit_latency = (future.result() for future in futures)
    print(f"{label}: longest read {read_latency:.2f} s, longest commit {commit_latency:.2f} s")
    return max(read_latency, commit_latency)


def detect_fault():
    with run_cluster() as cluster:
        name = create_volume_on_each_controller(cluster, size="100GiB")[0]["name"]
        cluster.run_cli("volume", "limit", name, "--iops", IOPS_LIMIT)
        offsets = generate_offsets()
        handle = submit_backlog(cluster, name, offsets)
        measure_clients(cluster, name, handle, "first backlog")
        if "--reconnect" not in sys.argv:
            cluster.run_cli("volume", "limit", name, "--iops", 0)  # Only shortens the test.
            while handle.aio_in_flight() > 0:
                handle.poll(50)
            cluster.run_cli("volume", "limit", name, "--iops", IOPS_LIMIT)
        del handle  # Closes the socket without NBD_CMD_DISC.
        handle = submit_backlog(cluster, name, generate_offsets() if IS_CONTROL else offsets)
        return measure_clients(cluster, name, handle, "second backlog") > 5


run_main(detect_fault)
