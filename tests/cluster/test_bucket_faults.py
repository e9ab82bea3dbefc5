"""The object store misbehaves, or nodes lose their access to it."""

import os
import re
import threading
import time
import tomllib
from urllib.parse import quote

import pytest
from bucket_proxy import HANG, Request, Response, make_error_response, run_bucket_proxy
from checked_load import LOAD_RATE, MAX_LATENCY_SECONDS, run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, KIB, MIB, REPOSITORY, make_credentials_environment, run_vdarray, wait_until
from recovery import verify_bucket

EXAMPLE_CONFIG = REPOSITORY / "packaging/vdarray.example.toml"
BUCKET = tomllib.loads(EXAMPLE_CONFIG.read_text())["object_store"]["bucket"]
REPORT_TIMEOUT_SECONDS = 3
DENIAL = make_error_response(403, "AccessDenied")


@pytest.fixture
def proxy(tmp_path):
    with run_bucket_proxy(EXAMPLE_CONFIG, tmp_path / "objects") as bucket_proxy:
        yield bucket_proxy


@pytest.fixture
def settings(proxy):
    return {"object_store.endpoint": proxy.endpoint, "object_store.bucket": BUCKET, "store.flush_age": "200ms"}


@pytest.fixture
def cluster(settings, make_cluster):
    return make_cluster().start(settings)


def restart_with_credentials(cluster, names, access_key_id):
    for name in names:
        cluster.kill_nodes(name)
        cluster.start_node(name, env=make_credentials_environment(access_key_id))
        cluster.wait_until_healthy()


def write_new_volume(cluster):
    data = os.urandom(MIB)
    cluster.create_volumes("volume")
    cluster.write_volume("volume", data)
    return data


def get_lag(status):
    return status["object_store"]["lag_seconds"]


def get_problems(status):
    return " ".join(problem["description"] for problem in status["problems"])


def wait_for_restore_point(cluster, timeout=60):
    cluster.wait_until_flushed(timeout)
    cluster.wait_for_status(lambda status: get_lag(status) == 0, "the restore point is current", timeout)


def restore_onto_blank_drives(cluster):
    cluster.stop()
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    run_vdarray("array", "restore", "--replace-source", "--config", cluster.config_path)
    cluster.start()


@pytest.mark.parametrize("response", [make_error_response(200, "InternalError"), Response(200)], ids=["error", "empty"])
def test_put_that_a_proxy_answers_with_status_200_is_not_stored(proxy, cluster, response):
    proxy.set_fault(lambda request: request.method == "PUT" and "/strips/" in request.target and response)
    data = write_new_volume(cluster)
    cluster.wait_for_status(lambda status: get_lag(status) > 2 and "PUT" in get_problems(status), "PUTs fail", 15)
    proxy.set_fault(None)
    wait_for_restore_point(cluster)
    restore_onto_blank_drives(cluster)
    assert cluster.read_volume("volume", len(data)) == data


def test_refill_and_restore_follow_empty_truncated_pages(proxy, cluster):
    def insert_empty_page(request):
        if request.operation != "LIST":
            return None
        token = request.parameters.get("continuation-token", "")
        if token.startswith("+/="):
            return proxy.forward_request(Request("GET", bytes.fromhex(token[3:]).decode()))
        return Response(200, b"<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>+/=%s"
                        b"</NextContinuationToken></ListBucketResult>" % request.target.encode().hex().encode())

    data = write_new_volume(cluster)
    wait_for_restore_point(cluster)
    proxy.set_fault(insert_empty_page)
    drive = max(cluster.get_status()["drives"], key=lambda node: node["disk_used_bytes"])
    cluster.kill_nodes(drive["name"])
    cluster.start_node(drive["name"], wipe=True)
    assert cluster.wait_until_healthy(20)["drives"][DRIVES.index(drive["name"])]["disk_used_bytes"] > 0
    restore_onto_blank_drives(cluster)
    assert cluster.read_volume("volume", len(data)) == data


def test_foreign_keys_are_ignored_and_kept(proxy, cluster):
    array_id = cluster.get_status()["array_id"]
    directories = ["", "roots/", "strips/", *(f"roots/{shard:04x}/" for shard in (0, 1, 0xFFFF))]
    directories += ["strips/0000/", "strips/0000/0000/", "strips/0007/0001/"]
    prefixes = ["", "0123456789abcdef/", *(f"{array_id}/{directory}" for directory in directories)]
    names = ["", "0", "zz", "zz read me.txt", "a+b%2F&<\x01\u00e9"]
    targets = [f"/{BUCKET}/{quote(prefix + name)}" for prefix in prefixes for name in names if prefix + name]
    assert {proxy.forward_request(Request("PUT", target, body=b"foreign")).status for target in targets} == {200}
    data = write_new_volume(cluster)
    wait_for_restore_point(cluster)
    time.sleep(2)  # Superseded root copies are deleted after 1 s.
    cluster.wait_until_healthy()
    restore_onto_blank_drives(cluster)
    assert cluster.read_volume("volume", len(data)) == data
    assert [target for target in targets if proxy.forward_request(Request("GET", target)).body != b"foreign"] == []


@pytest.mark.parametrize("index, operation, response, expected_text", [
    pytest.param(0, None, make_error_response(400, "ExpiredToken"), "ExpiredToken", id="leader_expired"),
    pytest.param(1, None, HANG, "no response", id="follower_partitioned"),
    pytest.param(1, "PUT", DENIAL, "AccessDenied", id="follower_put_denied"),
    pytest.param(0, "DELETE", DENIAL, "AccessDenied", id="leader_delete_denied"),
])
def test_peer_takes_over_from_a_controller_without_access(proxy, settings, make_cluster, index, operation, response,
                                                          expected_text):
    cluster = make_cluster().start(settings | {"store.flush_age": "1s"})
    restart_with_credentials(cluster, [CONTROLLERS[index]], "faulty")
    if index == 0:
        restart_with_credentials(cluster, CONTROLLERS[1:], "valid")  # Controller 0 leads again.
    with run_checked_load(cluster) as load:
        cluster.kill_nodes(DRIVES[0])
        proxy.set_fault(
            lambda request: request.access_key_id == "faulty" and operation in (None, request.operation) and response)
        start_time = time.monotonic()
        status = wait_until_sole_owner(cluster, CONTROLLERS[1 - index], MAX_LATENCY_SECONDS)
        print(f"hand-over after {time.monotonic() - start_time:.1f} s")
        assert f"fail on {CONTROLLERS[index]}" in get_problems(status)
        assert [node["object_store"]["is_failing"] for node in status["controllers"]] == [index == 0, index == 1]
        assert expected_text in cluster.read_log(CONTROLLERS[index])
        series = f'vdarray_array_node_object_store_failing{{node="{CONTROLLERS[index]}"}}'
        wait_until(lambda: cluster.get_metrics(CONTROLLERS[1 - index])[series] == 1, f"{series} is 1")

        cluster.create_volumes("late")
        creation_time = time.monotonic()
        cluster.wait_for_status(lambda status: get_lag(status) < time.monotonic() - creation_time - 1,
                                "the restore point has passed the catalog change")
        load.wait_for_service()
        proxy.set_fault(None)
        cluster.start_node(DRIVES[0])
        wait_until_balanced(cluster)


@pytest.mark.parametrize("segment_width", [7, 14])
def test_flush_continues_while_most_drives_of_a_segment_get_no_response(proxy, settings, make_cluster, segment_width):
    cluster = make_cluster().start(settings | {"store.segment_width": segment_width})
    faulty_drives = DRIVES[:segment_width // 2 + 1]
    restart_with_credentials(cluster, faulty_drives, "faulty")
    volumes = [f"volume{index}" for index in range(4)]
    cluster.create_volumes(*volumes)
    proxy.set_fault(lambda request: request.access_key_id == "faulty" and HANG)
    for volume in volumes:
        cluster.write_volume(volume, os.urandom(64 * KIB))
    wait_for_restore_point(cluster, MAX_LATENCY_SECONDS)
    assert f"fail on {', '.join(faulty_drives)}:" in get_problems(cluster.get_status())
    proxy.set_fault(None)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("response", [HANG, make_error_response(503, "SlowDown")], ids=["hanging", "refusing"])
def test_outage_shows_on_an_idle_array_and_moves_no_shard(proxy, cluster, response):
    wait_for_restore_point(cluster)
    owners = [(shard["owner"], shard["epoch"]) for shard in cluster.get_status()["shards"]]
    proxy.set_fault(lambda request: response)
    time.sleep(REPORT_TIMEOUT_SECONDS)
    assert "degraded: the object store is unavailable" in cluster.run_cli("status").stdout
    time.sleep(REPORT_TIMEOUT_SECONDS)
    proxy.set_fault(None)
    assert [(shard["owner"], shard["epoch"]) for shard in cluster.wait_until_healthy()["shards"]] == owners


@pytest.mark.parametrize("buffer_size, log_size", [("48MiB", "64MiB"), ("1GiB", "64MiB")])
def test_time_until_stall_predicts_when_writes_fall_behind(proxy, settings, make_cluster, buffer_size, log_size):
    limits = {"store.flush_age": "1s", "log.device_size": log_size, "controller.write_buffer_size": buffer_size}
    cluster = make_cluster().start(settings | limits)
    options = ["--read-share=0", "--zero-share=0", "--size=2KiB"]
    with run_checked_load(cluster, *options, max_latency_seconds=None) as load:
        load.wait_for_service()
        proxy.set_fault(lambda request: HANG)
        status = cluster.wait_for_status(lambda status: "writes stall in" in get_problems(status), "the outage shows")
        predicted_seconds = status["object_store"]["seconds_until_stall"]
        first_index = len(load.get_seconds())
        wait_until(lambda: max(load.get_seconds()[-2:]) < 0.8 * LOAD_RATE, "writes fall behind for two seconds")
        actual_seconds = len(load.get_seconds()) - 2 - first_index
        print(f"predicted {predicted_seconds} s, actual {actual_seconds} s")
        proxy.set_fault(None)
    assert predicted_seconds >= 4 and actual_seconds == pytest.approx(predicted_seconds, rel=0.25, abs=3)


def test_adopt_bucket_forces_no_takeover_while_the_bucket_is_only_unreachable(proxy, cluster):
    cluster.stop()
    proxy.set_fault(lambda request: make_error_response(503, "SlowDown"))
    for name in DRIVES + CONTROLLERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["can_force_takeover"], "the array waits for the bucket")
    wait_until(lambda: "no node has reached" in cluster.get_cli_error("array", "adopt-bucket"), "it is refused")
    assert not cluster.get_status()["is_serving"]
    names = cluster.run_json("controller", "force-takeover", "--accept-data-loss")["controllers"]
    assert names and set(names) <= set(CONTROLLERS)


def test_a_hold_repairs_an_absent_strip_before_its_drive_lists_it(proxy, cluster, tmp_path):
    proxy.set_fault(lambda request: re.search(r"/strips/\w+/$", request.parameters.get("prefix", "")) and HANG)
    write_new_volume(cluster)
    cluster.wait_until_flushed()
    path = min((tmp_path / "objects").glob("*+strips+*"))
    proxy.forward_request(Request("DELETE", f"/{BUCKET}/{path.name.replace('+', '/')}"))
    cluster.run_cli("array", "hold", "nightly", "--timeout", "20s")
    assert path.exists()


def test_one_slow_token_upload_is_not_reported_as_a_rollback(proxy, cluster):
    tokens, next_token_stored = set(), threading.Event()

    def delay_first_token(request):
        if request.method != "PUT" or not request.target.endswith("/tokens/0") or request.body in tokens:
            return None
        tokens.add(request.body)
        if len(tokens) == 1:
            next_token_stored.wait(5)
        response = proxy.forward_request(request)
        next_token_stored.set()
        return response

    proxy.set_fault(delay_first_token)
    wait_until(lambda: len(tokens) >= 4, "controller-0 has written 4 tokens")
    assert "had lost the last change" not in cluster.read_log(CONTROLLERS[0])


def test_time_until_stall_counts_discards(cluster):
    cluster.create_volumes("volume")
    with cluster.open_volume("volume") as handle:
        def has_estimate(status):
            handle.trim(4 * KIB, 0)
            return status["object_store"]["seconds_until_stall"] is not None

        cluster.wait_for_status(has_estimate, "discards have a time until the stall", 15)


def test_restore_point_age_counts_uncopied_roots_across_restarts(proxy, cluster):
    cluster.create_volumes("volume")
    wait_for_restore_point(cluster)
    proxy.set_fault(lambda request: request.method == "PUT" and "/roots/" in request.target and DENIAL)
    earliest_time = time.monotonic()
    cluster.write_volume("volume", os.urandom(4 * KIB))
    latest_time = time.monotonic()
    cluster.wait_until_flushed()
    for names in (CONTROLLERS[:1], CONTROLLERS):
        cluster.kill_nodes(*names)
        time.sleep(1)
        cluster.start()
        min_age = time.monotonic() - latest_time
        status = cluster.wait_until_flushed()
        assert min_age - 0.3 <= get_lag(status) <= time.monotonic() - earliest_time + 0.3


@pytest.mark.parametrize("operation", ["PUT", "GET", "DELETE"])
def test_array_is_not_created_without_a_permission(proxy, settings, make_cluster, operation):
    proxy.set_fault(lambda request: request.operation == operation and DENIAL)
    cluster = make_cluster()
    with pytest.raises(AssertionError, match=f"cannot hold an array: {operation} .*AccessDenied"):
        cluster.start(settings)
    cluster.allow_exit(*cluster.get_nodes())


def test_expiration_rule_is_reported_and_refused(proxy, settings, cluster, make_cluster):
    def add_headers(request):
        response = proxy.forward_request(request)
        response.headers |= {"x-amz-expiration": 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT"', "x-amz-version-id": "1"}
        return response

    proxy.set_fault(add_headers)
    status = cluster.wait_for_status(lambda status: "lifecycle rule" in get_problems(status), "the rule shows", 15)
    assert status["health"] == "degraded" and "versioning" in get_problems(status)
    cluster.stop()
    new_cluster = make_cluster()
    with pytest.raises(AssertionError, match="a lifecycle rule would delete"):
        new_cluster.start(settings)
    new_cluster.allow_exit(*new_cluster.get_nodes())


def test_no_strip_is_uploaded_after_the_route_changes_to_another_bucket(proxy, cluster, tmp_path):
    restart_with_credentials(cluster, [DRIVES[0], DRIVES[7]], "rerouted")
    with run_bucket_proxy(EXAMPLE_CONFIG, tmp_path / "other") as other:
        proxy.set_fault(lambda request: other.forward_request(request) if request.access_key_id == "rerouted" else None)
        write_new_volume(cluster)
        cluster.wait_until_flushed()
        proxy.set_fault(None)
    assert list((tmp_path / "other").glob("*+strips+*")) == []


def upload_root_per_listing(proxy, cluster, tmp_path, flush_counts, options, damaged_root_count=None):
    """Stops the array. Each listing then uploads its next root, which adds segments that lack one strip each.

    The root is in the object that a verification with `options` reads: a manifest, or the shard's root copy.
    Segments that are added after the first `damaged_root_count` roots keep all their strips.
    """
    write_new_volume(cluster)
    shard = f"{cluster.list_volumes()['volume']['shard']:04x}"
    root_pattern = f"*+roots+{shard}+*" if "--newest-shards" in options else "*+points+*"
    roots = []
    kept_paths = set()
    for flush_count in flush_counts:
        earlier_paths = set((tmp_path / "objects").iterdir())
        for index in range(flush_count):
            with cluster.open_volume("volume") as handle:
                handle.pwrite(os.urandom(4 * KIB), (1 + len(roots)) * MIB + index * 4 * KIB)
            wait_for_restore_point(cluster)
        if damaged_root_count is not None and len(roots) >= damaged_root_count:
            kept_paths |= set((tmp_path / "objects").glob("*+strips+*")) - earlier_paths
        path = max((tmp_path / "objects").glob(root_pattern))
        roots.append(Request("PUT", f"/{BUCKET}/{path.name.replace('+', '/')}", body=path.read_bytes()))
        proxy.set_fault(lambda request: request.operation == "DELETE" and Response(204))
    cluster.stop()
    strip_paths = sorted((tmp_path / "objects").glob("*+strips+*"), reverse=True)
    first_paths_by_segment = {tuple(path.name.split("+")[3:]): path for path in strip_paths}
    removed_paths = set(first_paths_by_segment.values()) - kept_paths
    for pattern in ["*+points+*", root_pattern]:
        removed_paths |= set((tmp_path / "objects").glob(pattern))
    for path in removed_paths:
        proxy.forward_request(Request("DELETE", f"/{BUCKET}/{path.name.replace('+', '/')}"))
    proxy.forward_request(roots.pop(0))

    def upload_later_root(request):
        if roots and request.parameters.get("prefix", "").endswith(f"/strips/0000/{shard}/"):
            proxy.forward_request(roots.pop(0))

    proxy.set_fault(upload_later_root)


@pytest.mark.parametrize("options", [[], ["--newest-shards"]], ids=["manifests", "root_copies"])
def test_bucket_verification_refuses_roots_that_add_segments_faster_than_it_reads(proxy, cluster, tmp_path, options):
    upload_root_per_listing(proxy, cluster, tmp_path, [1, 1, 3], options)
    assert "while it was read; use --hold" in cluster.get_cli_error("array", "verify", "--bucket-only", *options)


@pytest.mark.parametrize("options", [[], ["--newest-shards"]], ids=["manifests", "root_copies"])
def test_bucket_verification_checks_the_segments_of_a_root_that_arrives_meanwhile(proxy, cluster, tmp_path, options):
    upload_root_per_listing(proxy, cluster, tmp_path, [1, 1], options)
    report = verify_bucket(cluster, "--quick", *options)
    assert report["missing_strip_count"] == report["segment_count"] > 1


@pytest.mark.parametrize("options", [[], ["--newest-shards"]], ids=["manifests", "root_copies"])
def test_bucket_verification_of_a_running_array_reports_strips_that_stay_missing(proxy, cluster, tmp_path, options):
    upload_root_per_listing(proxy, cluster, tmp_path, [1, 1, 1, 1], options, damaged_root_count=1)
    assert "missing redundancy: volume" in cluster.get_cli_error("array", "verify", "--bucket-only", *options)
