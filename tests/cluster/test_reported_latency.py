"""The latency that the array reports is the one that its clients see."""

import threading
import time

import pytest

from harness import CONTROLLERS, wait_until


def test_status_shows_no_latency_without_requests(cluster):
    output = cluster.run_cli("status").stdout
    assert output.count("none completed") == 2 and "p99" not in output


@pytest.mark.xfail(strict=True, reason="latency omits the time before a request reaches its router")
def test_latency_includes_the_wait_for_the_controller(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "10s"})
    cluster.create_volumes("volume")
    with cluster.open_volume("volume") as handle:
        cluster.pause_nodes(CONTROLLERS[0])
        time.sleep(0.5)  # Until every thread has stopped.
        threading.Timer(3, cluster.resume_nodes, CONTROLLERS[:1]).start()
        handle.pwrite(bytes(4096), 0)
    seconds = wait_until(lambda: cluster.sum_metric("vdarray_client_latency_seconds_sum", CONTROLLERS), "it is counted")
    assert seconds > 2.5
