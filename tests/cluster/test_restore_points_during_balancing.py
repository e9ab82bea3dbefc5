"""A move of a shard abandons the pending restore point, so balancing can make it over 10 s old while `healthy`."""

import random
import time
from collections import defaultdict

import nbd
import pytest

from harness import CONTROLLERS, KIB

SETTINGS = {"controller.worker_count": 4, "array.shard_count": 16, "injection.object_latency": "200ms"}
VOLUMES = [f"volume-{index}" for index in range(16)]
DURATION_SECONDS = 40


def choose_busy_volumes(status, volumes):
    """Returns, for each controller, two volumes that share a worker."""
    names_by_worker = {controller: defaultdict(list) for controller in CONTROLLERS}
    for name, volume in volumes.items():
        shard = status["shards"][volume["shard"]]
        if shard["owner"]:
            names_by_worker[shard["owner"]][shard["worker"]].append(name)
    choices = [[names[:2] for names in workers.values() if len(names) > 1] for workers in names_by_worker.values()]
    return [name for pairs in choices if pairs for name in random.choice(pairs)]


@pytest.mark.xfail(strict=False, reason="see the known issues in README.md")
def test_restore_point_stays_recent_while_shards_move(make_cluster):
    cluster = make_cluster().start(SETTINGS | {"controller.balance_threshold": 50})
    cluster.create_volumes(*VOLUMES)
    volumes = cluster.list_volumes()
    handles = {name: nbd.NBD() for name in VOLUMES}
    for name, handle in handles.items():
        handle.connect_uri(cluster.get_nbd_uri(name, volumes[name]["owner"]))
    for step in range(2 * DURATION_SECONDS):
        status = cluster.get_status()
        assert status["health"] != "healthy" or status["object_store"]["lag_seconds"] <= 10
        if step % 4 == 0:
            busy_volumes = choose_busy_volumes(status, volumes)
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            for name in busy_volumes:
                handles[name].pwrite(b"x" * 4 * KIB, 4 * KIB * random.randrange(256))
            time.sleep(0.004)
