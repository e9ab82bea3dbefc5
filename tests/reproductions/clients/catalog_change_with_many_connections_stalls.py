"""With many registered addresses and NBD connections, each catalog change stalls a worker.

Trigger: 1,000 hosts have 16 addresses each, and one volume has 12,000 idle NBD connections. The operator creates a
volume. No node fails. With --nvme, 400 NVMe associations see the same 8,000 volumes.

Expected: the change costs controller-0 less than 0.3 s of CPU time. With --control there is one connection.
"""
# variants: --nvme
import os
import pathlib
import resource
import socket
import struct
import sys
from concurrent.futures import ThreadPoolExecutor

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import HOST_NQN, Association, get_subsystem_nqn, receive_exactly


def add_host(cluster, index):
    prefix = f"240.{100 + index // 100}.{100 + index % 100}"
    cluster.run_cli("host", "add", f"h{index}", *(f"--address={prefix}.{100 + number}" for number in range(16)))


def open_connection(port):
    connection = socket.create_connection(("127.0.0.1", port), 30, ("127.100.100.100", 0))
    connection.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"data"))
    receive_exactly(connection, 28)
    return connection


def connect_nbd_clients(cluster, node):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: add_host(cluster, index), range(1000)))
    with ThreadPoolExecutor(32) as executor:  # Concurrent handshakes store their sessions in one catalog update.
        return list(executor.map(open_connection, [node["nbd_port"]] * (1 if IS_CONTROL else 12000)))


def connect_nvme_hosts(cluster, node):
    cluster.create_volumes(*(f"v{index}" for index in range(8000)))
    subsystem_nqn = get_subsystem_nqn(cluster)
    return [Association(node["nvme_port"], subsystem_nqn, HOST_NQN) for _ in range(1 if IS_CONTROL else 400)]


def read_cpu_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def detect_fault():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_cluster({"array.failure_timeout": "10s"}) as cluster:
        cluster.create_volumes("data")
        node = cluster.get_node(0)
        connections = (connect_nvme_hosts if "--nvme" in sys.argv else connect_nbd_clients)(cluster, node)
        costs = []
        for index in range(3):
            start_seconds = read_cpu_seconds(node["pid"])
            cluster.create_volumes(f"other-{index}")
            cluster.read_volume("data", 4096)
            costs.append(read_cpu_seconds(node["pid"]) - start_seconds)
        print(f"connection_count={len(connections)} cpu_seconds={min(costs):.2f}")
        return min(costs) >= 0.3


run_main(detect_fault)
