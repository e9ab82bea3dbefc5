"""After a plain NBD client resets its connection, writes that overlap its last writes hang indefinitely.

Trigger: a client sends writes and resets its connection, as the kernel does for a killed process with unread replies.
No node or link is faulty. A new connection to the same controller then writes the same range.
Expected (docs/guarantees.md): a closed connection's waiting requests are dropped, and do not delay retries.
It is a race, so CLIENT_COUNT clients repeat this, each on its own range. Run it on about 3 CPUs.
--fin sends FIN and waits for the array's close instead. --control reads every reply before the reset.
"""
import contextlib
import multiprocessing
import random
import socket
import struct
import sys
import time

from clients_support import IS_CONTROL, create_volume_on_each_controller, harness, run_cluster, run_main
from nvme_host import receive_exactly

CLIENT_COUNT, WRITE_COUNT, RANGE_SIZE = 6, 40, harness.MIB
DURATION_SECONDS, TIMEOUT_SECONDS = 40, 15


def open_socket(port, name):
    connection = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    receive_exactly(connection, 18)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
    receive_exactly(connection, 10)
    return connection


def encode_write(offset, size):
    return struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, offset, size) + b"o" * size


def abandon_writes(port, name, offset):
    sizes = random.choices([4096, 65536, 131072, RANGE_SIZE], [3, 1, 1, 1], k=WRITE_COUNT)
    with open_socket(port, name) as connection:
        connection.sendall(b"".join(encode_write(offset, size) for size in sizes))
        time.sleep(random.uniform(0, 0.004))
        if IS_CONTROL:
            receive_exactly(connection, 16 * WRITE_COUNT)
        if "--fin" in sys.argv:
            connection.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):
                    pass
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def is_write_answered(port, name, offset, timeout):
    with open_socket(port, name) as connection, contextlib.suppress(TimeoutError):
        connection.settimeout(timeout)
        connection.sendall(encode_write(offset, RANGE_SIZE))
        return len(connection.recv(16)) == 16
    return False


def run_client(ports, name, offset, has_hung):
    random.seed()
    deadline, trial_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline and not has_hung.is_set():
        trial_count += 1
        port = random.choice(ports)
        with contextlib.suppress(TimeoutError):
            abandon_writes(port, name, offset)
        if not is_write_answered(port, name, offset, TIMEOUT_SECONDS):
            has_hung.set()
            results = [is_write_answered(other_port, name, offset, 2) for other_port in ports]
            return print(f"{name}, trial {trial_count}: timed out; answered by controller: {results}")
    print(f"{name}: all {trial_count} retries were answered")


def detect_fault():
    with run_cluster({"array.failure_timeout": "10s"}) as cluster:
        names = [volume["name"] for volume in create_volume_on_each_controller(cluster)]
        ports = [cluster.get_node(index)["nbd_port"] for index in range(2)]
        has_hung = multiprocessing.Event()
        clients = [
            multiprocessing.Process(target=run_client, args=(ports, names[index % 2], index * RANGE_SIZE, has_hung))
            for index in range(CLIENT_COUNT)
        ]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
            assert client.exitcode == 0, f"a client exited with {client.exitcode}"
        time.sleep(1)
        connection_count = cluster.sum_metric("vdarray_client_connections", harness.CONTROLLERS)
        print(f"health={cluster.get_status()['health']}, client_connections={connection_count} without any client")
        cluster.check_no_node_crashed()
        return has_hung.is_set()


run_main(detect_fault)
