"""A write that precedes NBD_CMD_DISC is dropped if it is the request that moves its connection to another worker.

Trigger: libnbd connections are idle while load moves their volume's shard to another worker. Each then calls
nbd_aio_pwrite and nbd_shutdown, so the write, NBD_CMD_DISC and the end of the stream can arrive together. With --pause
the controller is stopped for 50 ms meanwhile, which makes that certain.

Expected (docs/guarantees.md): a request that precedes a received NBD_CMD_DISC is executed. With --control each
connection completes one read first, and so has already moved.
"""
# variants: --pause
import contextlib
import sys
import time

import nbd
from clients_support import IS_CONTROL, harness, run_cluster, run_main

HAS_PAUSE = "--pause" in sys.argv
DATA, CONNECTIONS_PER_VOLUME = b"n" * 4096, 100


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
        handles = {(name, index * len(DATA)): nbd.NBD() for name in names for index in range(CONNECTIONS_PER_VOLUME)}
        for (name, _), handle in handles.items():
            handle.connect_uri(cluster.get_nbd_uri(name))
        load_until_shard_moves(cluster, names)
        time.sleep(0.5)
        if IS_CONTROL:
            for handle in handles.values():
                handle.pread(len(DATA), 0)
        if HAS_PAUSE:
            cluster.pause_nodes("controller-0")
            time.sleep(0.05)
        for (_, offset), handle in handles.items():
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(DATA)), offset)
            handle.aio_disconnect(0)
        cluster.resume_nodes("controller-0")
        for handle in handles.values():
            with contextlib.suppress(nbd.Error):
                while not handle.aio_is_closed():
                    assert handle.poll(30000), "no reply within 30 s"
        dropped_count = sum(cluster.read_volume(name, len(DATA), offset) != DATA for name, offset in handles)
        print(f"workers={get_workers(cluster, names)}; {dropped_count} of {len(handles)} writes were dropped")
        return dropped_count > 0


run_main(detect_fault)
