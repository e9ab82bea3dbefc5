"""A waiting write of a closed NBD connection overwrites newer data if its controller was briefly paused at the close.

Trigger: a plain NBD client writes through the controller that does not own the volume, and its last write waits for
`volume limit`. With --backlog there is no limit, and 24 MiB of writes wait in the scheduler for paused drives. That
controller is paused for less than array.failure_timeout. The client closes its connection, and writes newer data
through the owner, which acknowledges it. When the paused controller resumes, the close is in its socket, and nothing
else delays the waiting writes.

Expected: "a closed connection's waiting requests are dropped", so the newer data remains. With --control the client
closes 50 ms before the pause.
"""
# variants: --backlog
import os
import socket
import sys
import time

import nbd

from clients_support import IS_CONTROL, create_volume_on_leader, harness, run_cluster, run_main

HAS_BACKLOG = "--backlog" in sys.argv
BLOCK_SIZE, TRIAL_COUNT = 4096, 5
WRITE_SIZE, WRITE_COUNT = (64 * harness.KIB, 384) if HAS_BACKLOG else (BLOCK_SIZE, 2)
PAUSE_SECONDS = 1.2  # Longer than the limit's interval.


def run_trial(cluster, owner, name):
    """Returns the contents of the block after the controller has resumed."""
    router_name = harness.CONTROLLERS[1 - owner]
    pid = cluster.get_node(router_name)["pid"]
    with cluster.open_volume(name, 1 - owner) as old_handle, cluster.open_volume(name, owner) as new_handle:
        if HAS_BACKLOG:
            old_handle.pwrite(bytes(BLOCK_SIZE), 0)  # So that no piece awaits its confirmation when the pause begins.
            cluster.pause_nodes(*harness.DRIVES)
        for _ in range(WRITE_COUNT):
            old_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"old".ljust(WRITE_SIZE, b"."))), 0)
        old_handle.flush()  # Answered as soon as the controller has received the writes.
        while not HAS_BACKLOG and old_handle.aio_in_flight() == WRITE_COUNT:
            old_handle.poll(-1)
        time.sleep(0.5 if HAS_BACKLOG else 0)  # For the started pieces to reach the owner.
        if not IS_CONTROL:
            cluster.pause_nodes(router_name)
            harness.wait_until_stopped(pid)
        with socket.socket(fileno=os.dup(old_handle.aio_get_fd())) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        time.sleep(0.05)
        cluster.pause_nodes(router_name)
        resume_time = time.monotonic() + PAUSE_SECONDS
        cluster.resume_nodes(*harness.DRIVES)
        new_handle.pwrite(b"new".ljust(BLOCK_SIZE, b"."), 0)
        time.sleep(max(0, resume_time - time.monotonic()))
        assert new_handle.pread(BLOCK_SIZE, 0).startswith(b"new"), "the block changed during the pause"
        cluster.resume_nodes(router_name)
        time.sleep(1)
        return bytes(new_handle.pread(BLOCK_SIZE, 0)).rstrip(b".")


def detect_fault():
    with run_cluster({"array.failure_timeout": "10s"}) as cluster:
        owner, name = create_volume_on_leader(cluster)
        if not HAS_BACKLOG:
            cluster.run_cli("volume", "limit", name, "--iops", 1)
        contents = [run_trial(cluster, owner, name) for _ in range(TRIAL_COUNT)]
        print(f"the block holds {contents}, expected b'new' in each trial")
        return b"old" in contents


run_main(detect_fault)
