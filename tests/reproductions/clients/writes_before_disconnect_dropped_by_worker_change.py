"""Writes that precede NBD_CMD_DISC are dropped if their connection is waiting to move to another worker.

Trigger: a volume has one slow write in progress when load moves its shard to another worker. Its libnbd client then
sends 2 writes and disconnects, which also shuts down its output.

Expected (docs/guarantees.md): a request that precedes a received NBD_CMD_DISC is executed.
--control has no load, so no shard moves.
"""
import contextlib
import time

import nbd
from clients_support import IS_CONTROL, harness, run_cluster, run_main

DATA, OFFSET = b"n" * 4096, 64 * harness.MIB


def start_writes(handles, data, offset):
    for handle in handles:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        while not handle.aio_is_ready():
            handle.poll(100)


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
        handles = [nbd.NBD() for _ in names]
        for name, handle in zip(names, handles):
            cluster.run_cli("volume", "limit", name, "--bandwidth", "128KiB")
            handle.connect_uri(cluster.get_nbd_uri(name))
        start_writes(handles, b"o" * 8 * harness.MIB, 0)
        if not IS_CONTROL:
            load_until_shard_moves(cluster, names)
        for index in range(2):
            start_writes(handles, DATA, OFFSET + index * len(DATA))
            time.sleep(0.1)  # Separate segments, so that the second one arrives during the pause.
        for name, handle in zip(names, handles):
            handle.aio_disconnect(0)
            cluster.run_cli("volume", "limit", name, "--bandwidth", "0")
            with contextlib.suppress(nbd.Error):
                while not handle.aio_is_closed():
                    assert handle.poll(30000), "no reply within 30 s"
        dropped = [name for name in names if cluster.read_volume(name, 2 * len(DATA), OFFSET) != 2 * DATA]
        print(f"workers={get_workers(cluster, names)}; volumes whose last writes were dropped: {dropped}")
        return bool(dropped)


run_main(detect_fault)
