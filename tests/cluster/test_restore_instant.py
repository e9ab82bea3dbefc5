"""A restore gives all volumes one instant, with default settings and without a volume group."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import nbd
import pytest

from harness import KIB, MIB, wait_until
from recovery import VOLUMES, replace_nodes, run_restore, select_volumes, verify_bucket

BLOCK_SIZE = 4 * KIB
MAX_AGE_SECONDS = 10


def write_counters(cluster):
    """Sends each write after the acknowledgment of the previous one, until the array stops."""
    handles = [nbd.NBD() for _ in VOLUMES]
    for handle, volume in zip(handles, VOLUMES):
        handle.connect_uri(cluster.get_nbd_uri(volume))
    for counter in itertools.count(1):
        for handle in handles:
            handle.pwrite(counter.to_bytes(BLOCK_SIZE, "little"), 0)
        if counter <= 64:  # The first volume's shard flushes before the others.
            handles[0].pwrite(os.urandom(MIB), counter * MIB)


def get_first_restore_time(report):
    times = [datetime.fromisoformat(volume["restore_point"]).timestamp() for volume in report["volumes"]]
    return times[0] if times else 0


def test_a_restore_has_a_prefix_of_the_writes_to_all_shards(cluster):
    cluster.create_volumes(*VOLUMES)
    assert len({volume["shard"] for volume in cluster.list_volumes().values()}) == len(VOLUMES)
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters, cluster)
        try:
            wait_until(lambda: any(cluster.read_volume(VOLUMES[-1], BLOCK_SIZE)), "every volume is written")
            start_time = time.time()
            wait_until(lambda: get_first_restore_time(verify_bucket(cluster, "--quick")) > start_time,
                       "the bucket has writes of the first volume")
        finally:
            loss_time = time.time()
            cluster.stop()
        with pytest.raises(nbd.Error):
            writer.result()

    report = run_restore(replace_nodes(cluster))
    cluster.start()
    counters = [int.from_bytes(cluster.read_volume(volume, BLOCK_SIZE), "little") for volume in VOLUMES]
    assert select_volumes(report, "complete") == VOLUMES
    assert counters == sorted(counters, reverse=True) and counters[0] - 1 <= counters[-1] > 0, counters
    assert {volume["restore_point"] for volume in report["volumes"]} == {report["instant"]}
    assert get_first_restore_time(report) > max(start_time, loss_time - MAX_AGE_SECONDS)
