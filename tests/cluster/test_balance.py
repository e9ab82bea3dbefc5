"""Shards move when their load is uneven."""

import re
import signal
import subprocess

import pytest
from harness import BINARY, wait_until


@pytest.mark.parametrize(("protocol", "controller_count"), [("nbd", 1), ("nvme", 2)])
def test_load_on_one_worker_spreads(make_cluster, protocol, controller_count):
    settings = {"controller.balance_threshold": 50, "controller.worker_count": 4, "array.shard_count": 16}
    cluster = make_cluster().start(settings)
    cluster.create_volumes(*(f"filler{index}" for index in range(16)))
    # Deleting two volumes makes the next two go to shards 0 and 8, which share worker 0 of controller-0.
    for name in ("filler0", "filler8"):
        cluster.run_cli("volume", "delete", name)
    wait_until(lambda: len(cluster.list_volumes()) == 14, "the volumes are deleted")
    cluster.create_volumes("bench000", "bench001")

    def has_spread(status):
        busy_shards = [shard for shard in status["shards"] if shard["load"] > 0]
        workers = {(shard["owner"], shard["worker"]) for shard in busy_shards}
        return len(workers) == 2 and len({shard["owner"] for shard in busy_shards}) == controller_count

    options = ["--volumes=2", "--volume-size=1GiB", "--skew=0", "--rate=400", "--duration=2m", "--check-history"]
    command = [BINARY, "bench", "--directory", cluster.directory, f"--protocol={protocol}", *options]
    command += ["--working-set=4MiB", "--read-share=0.3"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            cluster.wait_for_status(has_spread, "the two busy shards have separated")
            # The history covers at least 8 s of load.
            next(line for line in process.stderr if re.match(r"load +([89]|\d\d+) s", line))
        finally:
            process.send_signal(signal.SIGINT)
            _, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors
    assert "for balance" in cluster.read_log("controller-0") + cluster.read_log("controller-1")
