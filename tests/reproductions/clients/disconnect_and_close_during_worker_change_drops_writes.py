"""Writes that precede a received NBD_CMD_DISC are dropped if the client closes while its connection waits to move.

Trigger: load moves a volume's shard to another worker while its client has four slow writes in progress. The client
sends one more write and NBD_CMD_DISC in one segment, and closes its socket. Its kernel answers the first reply with a
reset, and the connection then cannot be detached.

Expected (docs/guarantees.md): a request that precedes a received NBD_CMD_DISC is executed. --control has no load, so no
shard moves.
"""
import contextlib
import os
import socket
import struct
import time

import nbd
from clients_support import IS_CONTROL, harness, run_cluster, run_main

DATA, OFFSET, WRITE, DISCONNECT = b"n" * 4096, 64 * harness.MIB, 1, 2


def encode_request(command, offset=0, data=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, offset, offset, len(data)) + data


def open_socket(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    connection = socket.socket(fileno=os.dup(handle.aio_get_fd()))
    connection.setblocking(True)
    return connection


def get_workers(cluster, names):
    shards, volumes = cluster.get_status()["shards"], cluster.list_volumes()
    return [(volumes[name]["owner"], shards[volumes[name]["shard"]]["worker"]) for name in names]


def load_until_shard_moves(cluster, names):
    with contextlib.ExitStack() as stack:
        handles = [stack.enter_context(cluster.open_volume(f"busy-{name}")) for name in names]

        def send_reads_and_check_workers():
            for handle in handles * 200:
                handle.pread(4096, 0)
            return len(set(get_workers(cluster, names))) > 1

        harness.wait_until(send_reads_and_check_workers, "a shard changes its worker", timeout=30)


def detect_fault():
    with run_cluster({"controller.worker_count": 4, "controller.balance_threshold": 20, "array.shard_count": 16,
                      "controller.reserve_failover_workers": "false"}) as cluster:
        cluster.kill_nodes("controller-1")  # Load must not move shards between the controllers.
        cluster.wait_for_status(lambda status: status["controllers"][0]["shard_count"] == 16, "the takeover ends")
        names = [f"volume-{index}" for index in range(16)]
        for name in names:
            cluster.create_volumes(name, f"busy-{name}", group=name)
        workers = get_workers(cluster, names)
        names = [name for name, worker in zip(names, workers) if worker == workers[0]][:2]
        connections = [open_socket(cluster.get_nbd_uri(name)) for name in names]
        for name, connection in zip(names, connections):
            cluster.run_cli("volume", "limit", name, "--bandwidth", "64KiB")
            for index in range(4):
                connection.sendall(encode_request(WRITE, index * 16 * harness.MIB, b"o" * 4 * harness.MIB))
        if not IS_CONTROL:
            load_until_shard_moves(cluster, names)
        time.sleep(0.3)
        for connection in connections:
            connection.sendall(encode_request(WRITE, OFFSET, DATA) + encode_request(DISCONNECT))
            connection.close()
        time.sleep(0.1)
        for name in names:
            cluster.run_cli("volume", "limit", name, "--bandwidth", "0")
        harness.wait_until(lambda: not any(cluster.list_volumes()[name]["is_attached"] for name in names),
                           "the connections close")
        dropped = [name for name in names if cluster.read_volume(name, len(DATA), OFFSET) != DATA]
        print(f"workers={get_workers(cluster, names)}; volumes whose last write was dropped: {dropped}")
        return bool(dropped)


run_main(detect_fault)
