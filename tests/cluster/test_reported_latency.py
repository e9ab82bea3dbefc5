"""The latency that the array reports is the one that its clients see."""

import threading

from harness import CONTROLLERS, wait_until


def test_status_shows_no_latency_without_requests(cluster):
    output = cluster.run_cli("status").stdout
    assert output.count("none completed") == 2 and "p99" not in output


def test_latency_includes_the_wait_for_the_controller(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "10s"})
    cluster.create_volumes("volume")
    with cluster.open_volume("volume") as handle:
        handle.flush()  # The connection has then reached its worker.
        cluster.pause_nodes(CONTROLLERS[0])
        threading.Timer(3, cluster.resume_nodes, CONTROLLERS[:1]).start()
        handle.pwrite(bytes(4096), 0)
    seconds = wait_until(lambda: cluster.sum_metric("vdarray_client_latency_seconds_sum", CONTROLLERS), "it is counted")
    assert seconds > 2.5
