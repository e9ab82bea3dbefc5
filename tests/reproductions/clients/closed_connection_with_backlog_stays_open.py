"""The close of an NBD connection with over 32 MiB outstanding is not noticed until a reply is sent.

Trigger: a client sends 33 writes of 1 MiB to a volume with `--bandwidth 64KB`, and resets its connection while only the
first has started. Three seconds later the operator removes the limit. A bucket outage with full logs has the same
effect as the limit.

Expected: the volume is detached, and the writes that had not started are dropped. With --control the client sends 16.
"""
import socket
import struct
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

WRITE_SIZE = harness.MIB
OFFSETS = [index * WRITE_SIZE for index in range(16 if IS_CONTROL else 33)]


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "64KB")
        with socket.create_connection(("127.0.0.1", cluster.get_node(0)["nbd_port"])) as connection:
            connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 4) + b"data")
            assert len(connection.recv(28, socket.MSG_WAITALL)) == 28, "the export was refused"
            connection.settimeout(5)
            for offset in reversed(OFFSETS):  # Descending offsets form one flow.
                connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, offset, WRITE_SIZE) + b"o" * WRITE_SIZE)
            time.sleep(0.5)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(3)
        is_attached = cluster.list_volumes()["data"]["is_attached"]
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
        time.sleep(3)
        applied_count = sum(any(cluster.read_volume("data", 512, offset)) for offset in OFFSETS)
        print(f"3 s after the reset: is_attached={is_attached}; without the limit: applied_count={applied_count}")
        return is_attached or applied_count > 1


run_main(detect_fault)
