"""An NBD connection that ends with NBD_CMD_DISC while reads wait for memory is never released.

Trigger: a client sends 64 reads of 1 MiB and NBD_CMD_DISC, and closes its socket without waiting for the replies, as
an interrupted backup does. Nothing fails.

Expected: the volume is detached within 15 s, and `volume delete` succeeds. With --control the client closes its socket
without NBD_CMD_DISC.
"""
import os
import socket
import struct
import time

import nbd

from clients_support import IS_CONTROL, harness, run_cluster, run_main

READ_COUNT, READ_COMMAND, DISCONNECT_COMMAND = 64, 0, 2


def encode_request(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, offset, offset, length)


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri("data"))
        with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
            del handle
            reads = [encode_request(READ_COMMAND, index * harness.MIB, harness.MIB) for index in range(READ_COUNT)]
            connection.sendall(b"".join(reads) + (b"" if IS_CONTROL else encode_request(DISCONNECT_COMMAND)))
            time.sleep(0.2)
        deadline = time.monotonic() + 15
        while (is_attached := cluster.list_volumes()["data"]["is_attached"]) and time.monotonic() < deadline:
            time.sleep(0.5)
        result = cluster.run_cli("volume", "delete", "data", check=False)
        connection_count = cluster.sum_metric("vdarray_client_connections", harness.CONTROLLERS)
        print(f"{is_attached=} {connection_count=} delete exit_code={result.returncode} {result.stderr.strip()}")
        return is_attached or result.returncode != 0


if __name__ == "__main__":
    run_main(detect_fault)
