"""One client's stream of invalid NBD requests makes its controller yield, which resets every other connection.

Trigger: a client pipelines unaligned reads on 32 connections, and reads the EINVAL replies. No node or link is faulty.

Expected: another client's connection to that controller keeps working for 20 s. With --control the reads are valid.
"""
import contextlib
import socket
import struct
import threading
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main

CONNECTION_COUNT = 32
REQUESTS = b"".join(
    struct.pack(">IHHQQI", 0x25609513, 0, 0, cookie, 0 if IS_CONTROL else 1, 512) for cookie in range(20000)
)


def send_requests(connection):
    with contextlib.suppress(OSError):
        while True:
            connection.sendall(REQUESTS)


def discard_replies(connection):
    buffer = bytearray(harness.MIB)
    with contextlib.suppress(OSError):
        while connection.recv_into(buffer):
            pass


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("test", "database")
        other_client, *handles = [nbd.NBD() for _ in range(1 + CONNECTION_COUNT)]
        other_client.connect_uri(cluster.get_nbd_uri("database"))
        for handle in handles:
            handle.connect_uri(cluster.get_nbd_uri("test"))
        for handle in handles:
            connection = socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM)
            connection.setblocking(True)
            for function in (send_requests, discard_replies):
                threading.Thread(target=function, args=[connection], daemon=True).start()
        start_time = time.monotonic()
        try:
            while time.monotonic() - start_time < 20:
                other_client.pwrite(bytes(4096), 0)
                time.sleep(0.01)
        except nbd.Error as error:
            print(f"after {time.monotonic() - start_time:.1f} s the other client failed: {error}")
            print(*(line for line in cluster.read_log("controller-0").splitlines() if "warning" in line), sep="\n")
            return True
        return False


run_main(detect_fault)
