"""A closed NBD connection's started write overwrites newer data if the array's socket buffer is full.

Trigger: on a volume with a bandwidth limit, a client sends a write of 32 MiB and as much of a second one as the socket
takes, and closes. Another connection writes a block in that range. The limit is then removed.

Expected (docs/guarantees.md): a started NBD write of a closed connection stops. With --control the second write has
4 KiB.
"""
import contextlib
import socket
import struct
import time

import nbd
from clients_support import IS_CONTROL, harness, run_cluster, run_main

OLD_DATA, NEW_DATA, OFFSET = b"o" * 4096, b"n" * 4096, 30 * harness.MIB


def send_write(connection, offset, size):
    connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, offset, size) + b"o" * size)


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "512KiB")
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri("data"))
        with socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            del handle
            connection.settimeout(10)
            send_write(connection, 0, 32 * harness.MIB)
            harness.wait_until(lambda: cluster.read_volume("data", 4096, controller=1) == OLD_DATA, "the write starts")
            connection.settimeout(1)
            with contextlib.suppress(TimeoutError):
                send_write(connection, 32 * harness.MIB, 4096 if IS_CONTROL else 32 * harness.MIB)

        def is_detached():
            return not cluster.list_volumes()["data"]["is_attached"]

        close_time = time.monotonic()
        with contextlib.suppress(AssertionError):
            harness.wait_until(is_detached, "the connection closes", timeout=8)
        print(f"is_detached={is_detached()} after {time.monotonic() - close_time:.1f} s")
        cluster.write_volume("data", NEW_DATA, OFFSET, controller=1)
        assert cluster.read_volume("data", 4096, OFFSET, controller=1) == NEW_DATA
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
        harness.wait_until(is_detached, "the connection closes", timeout=20)
        data = cluster.read_volume("data", 4096, OFFSET)
        print(f"data={data[:4]} expected={NEW_DATA[:4]}")
        return data != NEW_DATA


run_main(detect_fault)
