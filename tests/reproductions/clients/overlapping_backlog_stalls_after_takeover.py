"""After a takeover, a limited volume acknowledges none of a backlog of overlapping writes for over 10 s.

Trigger: a volume is limited to 50 IOPS. An NBD client with a generation keeps 800 random writes outstanding on 32
pages of 32 KiB, so many overlap. The volume's owner, which has no client, is killed. The new owner refuses each
conditional write separately, after it has waited for the limit, and the proven writes queue behind the others.

Expected (P5): writes are acknowledged again within 10 s. With --control the writes are spread over 100 GiB.
"""
import random
import time

import nbd

from clients_support import IS_CONTROL, create_volume_on_each_controller, run_cluster, run_main

IOPS_LIMIT = 50
QUEUE_DEPTH = 800
PAGE_SIZE = 32768
PAGE_COUNT = 100 * 2**30 // PAGE_SIZE if IS_CONTROL else 32


def measure_longest_stall(handle, duration):
    """Keeps QUEUE_DEPTH writes outstanding, and returns the longest time without an acknowledgment."""
    page = nbd.Buffer.from_bytearray(bytearray(random.randbytes(PAGE_SIZE)))
    last_time, longest_stall, write_count = time.monotonic(), 0, 0
    deadline = last_time + duration
    while time.monotonic() < deadline:
        while handle.aio_in_flight() < QUEUE_DEPTH:
            handle.aio_pwrite(page, random.randrange(PAGE_COUNT) * PAGE_SIZE)
        handle.poll(50)
        longest_stall = max(longest_stall, time.monotonic() - last_time)
        while cookie := handle.aio_peek_command_completed():
            handle.aio_command_completed(cookie)
            last_time, write_count = time.monotonic(), write_count + 1
    print(f"{write_count} writes in {duration} s, longest stall {longest_stall:.2f} s")
    return longest_stall


def detect_fault():
    with run_cluster() as cluster:
        name = create_volume_on_each_controller(cluster, size="100GiB")[1]["name"]
        cluster.run_cli("volume", "limit", name, "--iops", 10 * IOPS_LIMIT)  # Reaches the steady state sooner.
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri(f"{name}%3Fclient=db1&generation=1"))
        handle.pwrite(bytes(PAGE_SIZE), 0)
        measure_longest_stall(handle, 3)
        cluster.run_cli("volume", "limit", name, "--iops", IOPS_LIMIT)
        measure_longest_stall(handle, 2)
        cluster.kill_nodes("controller-1")
        return measure_longest_stall(handle, 20) > 10


run_main(detect_fault)
