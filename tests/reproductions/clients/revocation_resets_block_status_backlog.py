"""A revocation resets a connection whose unsent replies are small block status replies, and sends no final reply.

Trigger: a client pipelines NBD_CMD_BLOCK_STATUS for a fragmented volume, and reads nothing until it is revoked.
Expected: the backlog is truncated, and ESHUTDOWN follows. --control sends reads with replies of the same size.
"""
import errno
import socket
import struct
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
from linux_guest import enter_network_namespace

EXTENT_COUNT = 1024


def detect_fault():
    with enter_network_namespace(), run_cluster() as cluster:
        harness.run_command("ip", "address", "add", "192.0.2.5", "dev", "lo")
        cluster.create_volumes("data")
        cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
        cluster.run_cli("host", "grant", "db", "data")
        with cluster.open_volume("data") as handle:
            for index in range(0, EXTENT_COUNT, 2):
                handle.pwrite(b"x" * 4096, index * 4096)
        connection = socket.create_connection(("127.0.0.1", cluster.get_node(0)["nbd_port"]), 30, ("192.0.2.5", 0))
        with connection, connection.makefile("rb") as stream:
            connection.sendall(struct.pack(">I", 3))
            query = struct.pack(">I4sII15s", 4, b"data", 1, 15, b"base:allocation")
            for option, payload in [(8, b""), (10, query), (1, b"data")]:
                connection.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(payload)) + payload)
            command, length = (0, EXTENT_COUNT * 8) if IS_CONTROL else (7, EXTENT_COUNT * 4096)
            for cookie in range(1024):
                connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, 0, length))
            time.sleep(3)
            cluster.run_cli("host", "revoke", "db", "data")
            harness.wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection ends")
            try:
                output = stream.read()
            except ConnectionResetError:
                print("the connection was reset")
                return True
        print(f"received {len(output)} bytes")
        return struct.unpack(">4xI8x", output[-16:]) != (errno.ESHUTDOWN,)


run_main(detect_fault)
