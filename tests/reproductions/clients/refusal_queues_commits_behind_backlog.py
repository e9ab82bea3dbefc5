"""After a takeover, a commit waits for its connection's whole backlog if 128 writes of that overlap earlier ones.

Trigger: a volume is limited to 50 IOPS. One NBD connection with a generation has 1,000 scattered writes outstanding,
then 150 rewrites of those pages, and sends one commit at a time. The volume's owner, which has no client, is killed.
With --neighbor no node fails: another client sends its first write to another volume of the same shard.
With --large there is no refusal: the connection sends one write of 128 KiB, which overlaps nothing.

Expected (RD6, P5): no commit waits for 10 s. With --control the backlog is the same, without a trigger.
"""
# variants: --neighbor --large
import random
import sys
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main

IOPS_LIMIT = 50
PAGE = random.randbytes(20480)  # Too large for the stream detector to classify a rewrite as a log.
COMMIT = random.randbytes(8192)
PAGE_COUNT, REWRITE_COUNT = 1000, 150


def measure_commit_latency(handle, offsets, label):
    deadline, max_latency = time.monotonic() + 2, 0
    while (start_time := time.monotonic()) < deadline:
        handle.pwrite(COMMIT, next(offsets))
        max_latency = max(max_latency, time.monotonic() - start_time)
    print(f"{label}: longest commit {max_latency:.2f} s")
    return max_latency


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes(*[f"volume-{index}" for index in range(16)], size="100GiB")
        volumes = [volume for volume in cluster.list_volumes().values() if volume["owner"] == "controller-1"]
        name, neighbor_name = [volume["name"] for volume in volumes if volume["shard"] == volumes[0]["shard"]]
        cluster.run_cli("volume", "limit", name, "--iops", IOPS_LIMIT)
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri(f"{name}%3Fclient=db1&generation=1"))
        commit_offsets = iter(range(0, 2**30, len(COMMIT) // 2))
        measure_commit_latency(handle, commit_offsets, "without a backlog")
        offsets = [index * 2**20 for index in random.sample(range(1024, 102400), PAGE_COUNT)]
        for offset in offsets + offsets[-REWRITE_COUNT:]:
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(PAGE)), offset)
        assert measure_commit_latency(handle, commit_offsets, "with the backlog") < 5
        if "--neighbor" in sys.argv and not IS_CONTROL:
            cluster.write_volume(f"{neighbor_name}%3Fclient=db2&generation=1", COMMIT)
        elif "--large" in sys.argv and not IS_CONTROL:
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(2**17)), 2**29)
        elif not IS_CONTROL:
            cluster.kill_nodes("controller-1")
        return measure_commit_latency(handle, commit_offsets, "after the trigger") > 10


run_main(detect_fault)
