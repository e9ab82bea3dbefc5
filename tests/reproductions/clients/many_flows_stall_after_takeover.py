"""After a takeover, a limited volume acknowledges no write for over 10 s if its backlog has one write per flow.

Trigger: an NBD client with a generation writes 800 scattered 8 KiB pages. The volume is then limited to 50 IOPS, and
the client writes each again 4 KiB further, so that most become separate logs. The volume's owner, which has no client,
is killed. ShardRouter::complete_piece returns the waiting writes only if the refused write's own flow has a backlog.
Each write waits for the limit only to be refused, and the proven writes queue behind all of them.

Expected (P5): writes are acknowledged again within 10 s. With --control the client has no generation.
"""
import random
import time

import nbd

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main

IOPS_LIMIT = 50
PAGE = random.randbytes(8192)
OFFSETS = [index * 2**20 for index in range(800)]  # Random pages can share a stream id, which ends the stall.


def submit_backlog(handle, base_offset=0):
    for offset in OFFSETS:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(PAGE)), base_offset + offset)


def measure_longest_stall(handle, duration):
    """Returns the longest time without an acknowledgment."""
    last_time, longest_stall, write_count = time.monotonic(), 0, 0
    deadline = last_time + duration
    while time.monotonic() < deadline and (outstanding_count := handle.aio_in_flight()):
        handle.poll(50)
        longest_stall = max(longest_stall, time.monotonic() - last_time)
        if completed_count := outstanding_count - handle.aio_in_flight():
            last_time, write_count = time.monotonic(), write_count + completed_count
    print(f"{write_count} writes, longest stall {longest_stall:.2f} s")
    return longest_stall


def detect_fault():
    with run_cluster() as cluster:
        name = create_volume_on_each_controller(cluster, size="100GiB")[1]["name"]
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri(name + ("" if IS_CONTROL else "%3Fclient=db1&generation=1")))
        submit_backlog(handle)
        measure_longest_stall(handle, 30)
        cluster.run_cli("volume", "limit", name, "--iops", IOPS_LIMIT)
        submit_backlog(handle, len(PAGE) // 2)
        measure_longest_stall(handle, 3)
        cluster.kill_nodes("controller-1")
        return measure_longest_stall(handle, 25) > 10


run_main(detect_fault)
