"""A write through the owner overlaps a forwarded piece that awaits its confirmation from a paused controller.

Trigger: a plain NBD client writes through the owner, and then through the other controller, which is paused before
it can confirm that write. The client closes that connection, and writes newer data through the owner. The controller
resumes after 1 s. With --long-pause it resumes only after the newer write has completed.

Expected (docs/scheduling.md): a write to another range passes. The overlapping write waits until the controller resumes
or array.failure_timeout expires, and its data remains.
"""
# variants: --long-pause
import os
import socket
import sys
import time

import nbd

from clients_support import (
    create_volume_on_leader,
    harness,
    list_peer_sockets,
    run_cluster,
    run_main,
    wait_until_forwarded_pieces_arrive,
)

IS_LONG_PAUSE = "--long-pause" in sys.argv
FAILURE_TIMEOUT_SECONDS = 10
MAX_STALL_SECONDS = 2 * FAILURE_TIMEOUT_SECONDS if IS_LONG_PAUSE else FAILURE_TIMEOUT_SECONDS
OLD_DATA, NEW_DATA = b"o" * 32 * harness.KIB, b"n" * 4096


def start_write(handle, data):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)


def count_received_bytes(cluster, owner):
    return sum(count for _, _, count in list_peer_sockets(cluster, owner))


def pause_controller(cluster, index):
    cluster.pause_nodes(harness.CONTROLLERS[index])


def forward_unconfirmed_write(cluster, owner, old_handle, new_handle):
    """Leaves the other controller paused. `owner` is paused while the piece arrives, so that it asks too late."""
    new_handle.pwrite(bytes(len(OLD_DATA)), 0)
    pause_controller(cluster, owner)
    expected_count = count_received_bytes(cluster, owner) + len(OLD_DATA)
    start_write(old_handle, OLD_DATA)

    def has_piece_arrived():
        old_handle.poll(0)
        return count_received_bytes(cluster, owner) >= expected_count

    harness.wait_until(has_piece_arrived, "the piece is in the owner's socket")
    pause_controller(cluster, 1 - owner)
    cluster.resume_nodes(harness.CONTROLLERS[owner])
    wait_until_forwarded_pieces_arrive(cluster, owner, new_handle)


def detect_fault():
    with run_cluster({"array.failure_timeout": f"{FAILURE_TIMEOUT_SECONDS}s"}) as cluster:
        owner, name = create_volume_on_leader(cluster)
        with cluster.open_volume(name, 1 - owner) as old_handle, cluster.open_volume(name, owner) as new_handle:
            forward_unconfirmed_write(cluster, owner, old_handle, new_handle)
            with socket.socket(fileno=os.dup(old_handle.aio_get_fd())) as connection:
                connection.shutdown(socket.SHUT_RDWR)
            start_time = time.monotonic()
            cookie = start_write(new_handle, NEW_DATA)
            new_handle.pwrite(NEW_DATA, harness.MIB)
            assert new_handle.aio_in_flight() == 1, "the overlapping write did not wait longer than the other write"
            if not IS_LONG_PAUSE:
                time.sleep(1)
                cluster.resume_nodes(harness.CONTROLLERS[1 - owner])
            while new_handle.aio_in_flight() > 0 and time.monotonic() < start_time + MAX_STALL_SECONDS:
                new_handle.poll(100)
            print(f"the write waited {time.monotonic() - start_time:.1f} s, expected under {MAX_STALL_SECONDS} s")
            cluster.resume_nodes(harness.CONTROLLERS[1 - owner])
            if not new_handle.aio_command_completed(cookie):
                return True
        cluster.wait_until_healthy()
        expected = NEW_DATA.ljust(len(OLD_DATA), b"\0")
        contents = [bytes(cluster.read_volume(name, len(expected), controller=index)) for index in range(2)]
        print(f"old bytes through each controller: {[data.count(b'o') for data in contents]}, expected 0 in each")
        return contents != [expected, expected]


run_main(detect_fault)
