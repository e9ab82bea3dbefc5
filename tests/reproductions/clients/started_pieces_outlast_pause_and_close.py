"""Writes of a closed NBD connection overwrite newer data if its controller was briefly paused under write load.

Trigger: a plain NBD client keeps 4 writes of 1 MiB outstanding through the controller that does not own the volume.
That controller is paused for less than array.failure_timeout. The client resets its connection and writes newer data
through the owner, which acknowledges it and reads it back. The network delays nothing, and the reset is in the paused
controller's socket when it resumes. --append-threads sets controller.append_thread_count to 1.

Expected (docs/guarantees.md): only pieces that the owner has already admitted are executed after a close, so the newer
data remains. With --control the client closes 100 ms before the pause.
"""
# variants: --append-threads
import contextlib
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time

import nbd

from clients_support import (
    IS_CONTROL,
    create_volume_on_leader,
    harness,
    run_cluster,
    run_main,
    wait_until_forwarded_pieces_arrive,
)

WRITE_SIZE, QUEUE_DEPTH, TRIAL_COUNT = harness.MIB, 4, 40
NEW_DATA = b"n" * WRITE_SIZE * QUEUE_DEPTH


def open_socket(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(bytes(4096), 0)  # So that no piece awaits its confirmation when the pause begins.
    connection = socket.socket(fileno=os.dup(handle.aio_get_fd()))
    connection.setblocking(True)
    return connection


def send_writes(connection):
    with contextlib.suppress(OSError):
        for index in range(sys.maxsize):
            if index >= QUEUE_DEPTH and not connection.recv(16, socket.MSG_WAITALL):
                return
            header = struct.pack(">IHHQQI", 0x25609513, 0, 1, index, index % QUEUE_DEPTH * WRITE_SIZE, WRITE_SIZE)
            connection.sendall(header + b"o" * WRITE_SIZE)


def pause_process(pid, delay_seconds):
    # Another process sends the signal, so that its time does not depend on the writer thread.
    subprocess.run(f"sleep {delay_seconds}; kill -STOP {pid}", shell=True, check=True)
    harness.wait_until_stopped(pid)


def run_trial(cluster, owner, name, handle):
    """Returns the number of overwritten bytes. `handle` is connected to the owner."""
    pid = cluster.get_node(1 - owner)["pid"]
    connection = open_socket(cluster.get_nbd_uri(name, 1 - owner))
    writer = threading.Thread(target=send_writes, args=(connection,))
    writer.start()
    if not IS_CONTROL:
        pause_process(pid, random.uniform(0.05, 0.1))
    time.sleep(0.05)
    connection.shutdown(socket.SHUT_RDWR)
    writer.join()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
    if IS_CONTROL:
        pause_process(pid, 0.1)
    # A piece that arrived after the new write would await its confirmation from the paused controller.
    wait_until_forwarded_pieces_arrive(cluster, owner, handle)
    handle.pwrite(NEW_DATA, 0)
    time.sleep(0.05)
    assert handle.pread(len(NEW_DATA), 0) == NEW_DATA, "the range changed during the pause"
    cluster.resume_nodes(harness.CONTROLLERS[1 - owner])
    time.sleep(0.3)
    return bytes(handle.pread(len(NEW_DATA), 0)).count(b"o")


def detect_fault():
    settings = {"controller.append_thread_count": 1} if "--append-threads" in sys.argv else {}
    with run_cluster(settings | {"array.failure_timeout": "10s"}) as cluster:
        owner, name = create_volume_on_leader(cluster)
        with cluster.open_volume(name, owner) as handle:
            sizes = [run_trial(cluster, owner, name, handle) // harness.KIB for _ in range(TRIAL_COUNT)]
        print(f"overwritten KiB per trial: {sizes}, expected 0 in each")
        return any(sizes)


run_main(detect_fault)
