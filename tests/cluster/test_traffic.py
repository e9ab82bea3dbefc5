"""The rate, latency and waiting requests of the array and of each volume, against what clients measure."""

import os
import re
import statistics

import pytest

from admin_requests import fetch_json, send_request
from harness import KIB, MIB, wait_until
from nvme_host import HOST_NQN, create_association, encode_write, receive_result
from queued_load import run_queued_load


def wait_for_volume(cluster, name, predicate, description):
    def get_matching_volume():
        volume = cluster.run_json("volume", "show", name)
        return volume if predicate(volume) else None

    return wait_until(get_matching_volume, description, interval=0.2)


# A connection admits 32 MiB of requests. Two thirds of the large reads wait before the frontend has parsed them.
@pytest.mark.parametrize("operation, request_size", [("write", 4 * KIB), ("read", MIB)])
def test_latency_of_a_limited_volume_is_what_its_client_measures(shared_cluster, operation, request_size):
    name, queue_depth = f"limited-{operation}", 96
    shared_cluster.create_volumes(name)
    shared_cluster.run_cli("volume", "limit", name, "--iops", 60)
    with run_queued_load(shared_cluster, name, operation, queue_depth, request_size, controller=1) as latencies:
        wait_until(lambda: len(latencies) > 2.5 * queue_depth, "the queue has reached its steady state")

        # A report covers 1 s, and its counts are of one instant. After a stall of the client or a node, its latencies
        # differ from the median, and requests can wait for open requests or the congestion window instead of the limit.
        def is_report_accurate():
            reports = [fetch_json(shared_cluster, path)["traffic"] for path in ("/v1/status", f"/v1/volumes/{name}")]
            client_latency = statistics.median(latencies[-queue_depth:])
            print(f"client_latency={client_latency}, reports={reports}")
            for report in reports:
                assert report["throttled_request_count"] <= report["waiting_request_count"] <= queue_depth
            return (client_latency > 1.5
                    and [volume["name"] for volume in reports[0]["slowest_volumes"][:1]] == [name]
                    and reports[0][f"{operation}_mean_seconds"] == pytest.approx(client_latency, rel=0.25)
                    and all(0.75 * client_latency < (report[f"{operation}_p99_seconds"] or 0) <= max(latencies)
                            and (report["oldest_waiting_seconds"] or 0) > 0.75 * client_latency
                            and report["throttled_request_count"] > 0 for report in reports))

        wait_until(is_report_accurate, "the reports match the client's latency", interval=1)
        wait_until(lambda: re.search(rf"Slowest +{name} \(.* s, throttled\)", shared_cluster.run_cli("status").stdout),
                   "`status` shows the volume as throttled")
    shared_cluster.wait_for_status(lambda status: status["traffic"]["waiting_request_count"] == 0, "nothing waits")


def test_stall_shows_waiting_requests_and_no_latency(shared_cluster):
    volume_id = shared_cluster.create_volumes("stalled")[0]["id"]
    shared_cluster.run_cli("snapshot", "create", "nightly", "stalled")
    drives = ["drive-00", "drive-01", "drive-02", "drive-03", "drive-07", "drive-08", "drive-09", "drive-10"]
    with create_association(shared_cluster, 1) as association, run_queued_load(shared_cluster, "stalled") as latencies:
        association.write_data(volume_id, bytes(4 * KIB))
        wait_until(lambda: latencies, "the NBD client has written")
        shared_cluster.pause_nodes(*drives)
        try:
            association.io_queue.sendall(encode_write(volume_id, bytes(4 * KIB)))
            status = shared_cluster.wait_for_status(
                lambda status: (status["traffic"]["oldest_waiting_seconds"] or 0) > 2.5, "a request has waited 2.5 s")
            assert (status["traffic"]["writes_per_second"], status["traffic"]["write_p99_seconds"]) == (0, None)
            for traffic in (status["traffic"], shared_cluster.run_json("volume", "show", "stalled")["traffic"]):
                assert (traffic["waiting_request_count"], traffic["throttled_request_count"]) == (2, 0)
            text = shared_cluster.run_cli("status").stdout
            assert re.search(r"Writes +none completed\n.*\nWaiting +2 request\(s\), 0 throttled, the oldest for", text)
        finally:
            shared_cluster.resume_nodes(*drives)
        while association.wait_for_input() is association.admin_queue:
            receive_result(association.admin_queue)
            association.send_event_request()
        wait_for_volume(shared_cluster, "stalled", lambda volume: (volume["traffic"]["write_max_seconds"] or 0) > 2.5,
                        "the latency includes the stall")
    shared_cluster.wait_until_healthy()


def test_each_of_400_volumes_has_its_own_figures(shared_cluster):
    volumes = shared_cluster.create_volumes(*(f"vol{index:03}" for index in range(400)))
    shared_cluster.run_cli("host", "add", "db-1", "--nqn", HOST_NQN)
    shared_cluster.run_cli("host", "grant", "db-1", "vol317")
    with create_association(shared_cluster, 0) as association, shared_cluster.open_volume("vol317", 1) as handle:
        association.write_data(volumes[317]["id"], os.urandom(4 * KIB))
        handle.pread(64 * KIB, 0)
        volume = wait_for_volume(
            shared_cluster, "vol317",
            lambda volume: volume["traffic"]["writes_per_second"] and volume["traffic"]["reads_per_second"],
            "both requests are counted")
        text = shared_cluster.run_cli("volume", "show", "vol317").stdout
        listed = {entry["name"]: entry for entry in fetch_json(shared_cluster, "/v1/volume-statistics")}
        samples = shared_cluster.get_metrics("controller-1", shared_cluster.get_token())
    assert volume["hosts"] == listed["vol317"]["hosts"] == ["127.0.0.1", "db-1"]
    assert volume["paths"] == [
        {"host": "db-1", "address": "127.0.0.1", "protocol": "nvme", "controller": "controller-0"},
        {"host": "127.0.0.1", "address": "127.0.0.1", "protocol": "nbd", "controller": "controller-1"},
    ]
    assert re.search(r"Reads +[\d.]+/s, [\d.]+ KiB/s, mean .*, p99 .*, max", text)
    assert re.search(r"db-1 +127.0.0.1 +nvme +controller-0", text)
    assert (listed["vol316"]["path_count"], listed["vol316"]["traffic"]["read_p99_seconds"]) == (0, None)

    assert samples['vdarray_volume_bytes_total{operation="read",volume="vol317"}'] == 64 * KIB
    assert samples['vdarray_volume_latency_seconds_count{operation="read",volume="vol317"}'] == 1
    assert samples['vdarray_volume_paths{volume="vol317"}'] == 2
    assert samples['vdarray_volume_size_bytes{volume="vol399"}'] == volume["size_bytes"]
    http_status, public_metrics = send_request(shared_cluster, "GET", "/metrics", token="")
    assert http_status == 200 and "vdarray_client_waiting_requests" in public_metrics and "vol317" not in public_metrics
    assert send_request(shared_cluster, "GET", "/metrics", token="wrong")[0] == 401

    wait_for_volume(shared_cluster, "vol317", lambda volume: volume["paths"] == [], "the paths have closed")
    assert "does not exist" in shared_cluster.get_cli_error("volume", "show", "vol400")
