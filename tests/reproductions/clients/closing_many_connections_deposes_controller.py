"""A client that exits with many waiting requests makes a healthy controller reset all its clients.

Trigger: a client has 12,000 NBD connections, of the 16,384 that a worker takes, to a volume with `--iops 200`. Each has
one 4 KiB read waiting when the client closes them all. No node fails.

Expected: the waiting requests are dropped, and the client of another volume keeps its connection and waits under 0.5 s.
With --control the connections have no waiting request when they close.
"""
import resource
import socket
import struct
import threading
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

CONNECTION_COUNT = 12000


def open_export(port, name):
    connection = socket.create_connection(("127.0.0.1", port))
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
    assert len(connection.recv(28, socket.MSG_WAITALL)) == 28, f"export {name} was refused"
    return connection


def close_connections(connections):
    for connection in connections:
        connection.close()


def detect_fault():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_cluster() as cluster:
        cluster.create_volumes("limited", "other", group="one-shard")
        cluster.run_cli("volume", "limit", "limited", "--iops", 200)
        port = cluster.get_node(0)["nbd_port"]
        with cluster.open_volume("other") as handle:
            connections = [open_export(port, b"limited") for _ in range(CONNECTION_COUNT)]
            for index, connection in enumerate([] if IS_CONTROL else connections):
                connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, index * 65536, 4096))
            time.sleep(2)
            handle.pwrite(bytes(4096), 0)
            threading.Thread(target=close_connections, args=[connections]).start()
            deadline, max_latency, error = time.monotonic() + 5, 0, None
            while (start_time := time.monotonic()) < deadline and not error:
                try:
                    handle.pwrite(bytes(4096), 0)
                except nbd.Error as write_error:
                    error = write_error
                max_latency = max(max_latency, time.monotonic() - start_time)
                time.sleep(0.01)
        print(*(line for line in cluster.read_log("controller-0").splitlines() if "warning" in line), sep="\n")
        print(f"the other volume's client: max_latency={max_latency:.2f} s error={error}")
        return error is not None or max_latency > 0.5


run_main(detect_fault)
