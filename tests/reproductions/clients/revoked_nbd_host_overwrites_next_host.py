"""A revoked NBD host's writes are applied for seconds after the revocation, over the next host's data.

Trigger: a volume has `--bandwidth 4MB`. The old host has sent either one 16 MiB write, or sixteen 1 MiB writes and
NBD_CMD_DISC. The operator runs `host revoke` and `host grant`. After the array has closed the old connection, the new
host writes one block through the other controller. No node fails.

Expected: the block keeps the new host's acknowledged data. With --control the volume has no limit. Needs root, for a
network namespace with addresses outside 127.0.0.0/8.
"""
import contextlib
import socket
import struct
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main
from linux_guest import enter_network_namespace

ADDRESSES = {"old": "10.9.0.1", "new": "10.9.0.2"}
WRITE, DISCONNECT = 1, 2
BACKLOG_SIZE = 16 * harness.MIB
BLOCK_OFFSET = BACKLOG_SIZE - 4096


def open_export(cluster, controller, volume, host):
    port = cluster.get_node(controller)["nbd_port"]
    connection = socket.create_connection(("127.0.0.1", port), source_address=(ADDRESSES[host], 0))
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume)) + volume.encode())
    assert len(connection.recv(28, socket.MSG_WAITALL)) == 28, f"export {volume} was refused for host {host}"
    connection.settimeout(20)
    return connection


def encode_request(command, offset=0, data=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, len(data)) + data


def is_new_data_overwritten(cluster, volume, write_size, sends_disconnect):
    cluster.create_volumes(volume)
    cluster.run_cli("host", "grant", "old", volume)
    if not IS_CONTROL:
        cluster.run_cli("volume", "limit", volume, "--bandwidth", "4MB")
    old_connection = open_export(cluster, 0, volume, "old")
    for offset in range(0, BACKLOG_SIZE, write_size):
        old_connection.sendall(encode_request(WRITE, offset, b"o" * write_size))
    if sends_disconnect:
        old_connection.sendall(encode_request(DISCONNECT))
    time.sleep(0.5)
    cluster.run_cli("host", "revoke", "old", volume)
    with contextlib.suppress(ConnectionResetError):
        while old_connection.recv(4096):
            pass
    cluster.run_cli("host", "grant", "new", volume)
    new_connection = open_export(cluster, 1, volume, "new")
    new_connection.sendall(encode_request(WRITE, BLOCK_OFFSET, b"n" * 4096))
    assert new_connection.recv(16)[4:8] == bytes(4), "the new host's write failed"
    assert cluster.read_volume(volume, 4096, BLOCK_OFFSET, controller=1) == b"n" * 4096
    time.sleep(5)
    block = cluster.read_volume(volume, 4096, BLOCK_OFFSET, controller=1)
    print(f"{volume}: the new host wrote and read b'nnnn'; 5 s later the block holds {block[:4]}")
    return block != b"n" * 4096


def detect_fault():
    with enter_network_namespace(), run_cluster() as cluster:
        for host, address in ADDRESSES.items():
            harness.run_command("ip", "address", "add", address, "dev", "lo")
            cluster.run_cli("host", "add", host, "--address", address)
        return any(
            [
                is_new_data_overwritten(cluster, "started-write", BACKLOG_SIZE, False),
                is_new_data_overwritten(cluster, "writes-before-disconnect", harness.MIB, True),
            ]
        )


run_main(detect_fault)
