"""The second bucket: copies, their failures, retention, and restores from it alone."""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import datetime, timedelta

import pytest

from checked_load import run_checked_load
from harness import BINARY, CONTROLLERS, DRIVES, MIB, OBJECT_STORE, REPLICA_STORE, run_vdarray, wait_until
from recovery import (
    SETTINGS, VOLUMES, get_problem_text, get_restore_error, list_objects, run_restore, set_config_values,
    start_blank_cluster, verify_bucket, verify_hold, verify_volumes, write_volumes,
)
from replica import (
    REPLICA_SETTINGS, destroy_region, list_replica_objects, parse_time, start_replicated_cluster,
    wait_for_replica_error, wait_until_replicated,
)

UPLOADED_BYTES = "vdarray_replica_uploaded_bytes_total"


def check_restore(cluster, contents, *arguments):
    report = run_restore(destroy_region(cluster), *arguments)
    assert (report["source_bucket"], report["missing_strip_count"]) == ("replica", 0)
    verify_volumes(cluster.start(), contents)
    return report


def sum_sizes(paths):
    return sum(path.stat().st_size for path in paths)


def test_an_array_is_restored_from_the_replica_alone_and_replicated_back(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    assert "0.0 s behind" in cluster.run_cli("status").stdout.partition("Replica")[2]
    metrics = cluster.get_metrics(CONTROLLERS[0])
    assert [metrics[f"vdarray_array_replica_{name}"] for name in ["lag_seconds", "stale", "failing"]] == [0, 0, 0]
    assert cluster.sum_metric(UPLOADED_BYTES, DRIVES) == sum_sizes(list_replica_objects(cluster, "strips"))
    report = check_restore(cluster, contents)

    cluster.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is copied")
    contents[VOLUMES[0]] = os.urandom(MIB)
    cluster.write_volume(VOLUMES[0], contents[VOLUMES[0]])
    wait_until_replicated(cluster)
    destroy_region(cluster)
    for path in (cluster.directory / REPLICA_STORE).glob(report["source_array_id"] + "*"):
        path.unlink()
    cluster.kill_nodes(REPLICA_STORE)
    check_restore(cluster, contents)


def test_a_drill_from_the_replica_of_a_loaded_array_needs_no_hold(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    drill = start_blank_cluster(make_cluster, cluster, {"restore_source": {
        "endpoint": cluster.get_bucket_settings("replica")["endpoint"]}})
    with run_checked_load(cluster):
        assert run_restore(drill, "--drill")["is_source_running"]
        verify_volumes(drill.start(), contents)


@pytest.mark.parametrize("fault", ["paused", "killed", "denied"])
def test_a_failed_replica_delays_no_write_and_catches_up(make_cluster, fault):
    cluster, _ = start_replicated_cluster(make_cluster)
    with run_checked_load(cluster) as load:
        if fault == "denied":
            cluster.set_bucket_denials([{"operations": ["PUT"]}], "replica")
        else:
            (cluster.pause_nodes if fault == "paused" else cluster.kill_nodes)(REPLICA_STORE)
        load.wait_for_service()
        contents = write_volumes(cluster, waits_for_flush=False)
        status = cluster.wait_for_status(lambda status: status["replica"]["lag_seconds"] > 3, "the lag grows")
        assert status["object_store"]["lag_seconds"] < status["replica"]["lag_seconds"]
    cluster.wait_until_healthy()
    if fault == "paused":
        cluster.resume_nodes(REPLICA_STORE)
    elif fault == "killed":
        wait_for_replica_error(cluster, "refused")
        cluster.start_node(REPLICA_STORE)
    else:
        wait_for_replica_error(cluster, "AccessDenied")
        cluster.set_bucket_denials([], "replica")
    wait_until_replicated(cluster)
    check_restore(cluster, contents)


def test_no_restore_point_is_published_before_its_last_strip(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    array_id = cluster.get_status()["array_id"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/0003/"}], "replica")
    write_volumes(cluster)
    instant = wait_for_replica_error(cluster, f"{array_id}/strips/0003/")["restore_point"]
    assert check_restore(cluster, contents)["instant"] == instant


def test_the_lag_survives_a_failover_while_the_replica_is_unreachable(make_cluster):
    cluster, _ = start_replicated_cluster(make_cluster)
    cluster.kill_nodes(REPLICA_STORE)
    start_time = time.time()
    contents = write_volumes(cluster)
    end_time = time.time()
    instant = wait_for_replica_error(cluster, "refused")["restore_point"]
    cluster.kill_nodes(CONTROLLERS[0], DRIVES[2], DRIVES[9])
    cluster.wait_until_flushed()
    query_time = time.time()
    replica = cluster.get_status()["replica"]
    assert replica["restore_point"] == instant
    assert query_time - end_time <= replica["lag_seconds"] <= time.time() - parse_time(instant)
    assert parse_time(instant) < start_time

    cluster.start_node(REPLICA_STORE)
    wait_until_replicated(cluster)
    check_restore(cluster, contents)


def test_a_restart_repeats_no_upload(make_cluster):
    cluster, _ = start_replicated_cluster(make_cluster)
    old_strips = set(list_replica_objects(cluster, "strips"))
    cluster.stop()
    wait_until_replicated(cluster.start())
    new_strips = set(list_replica_objects(cluster, "strips")) - old_strips
    assert cluster.sum_metric(UPLOADED_BYTES, DRIVES) == sum_sizes(new_strips)


@pytest.mark.parametrize("key, value, expected_error", [
    ("bucket", "absent", "NoSuchBucket"),
    ("credentials_file", "absent-credentials", "absent-credentials"),
])
def test_nodes_serve_with_a_wrong_replica_setting(make_cluster, key, value, expected_error):
    cluster = make_cluster().start(REPLICA_SETTINGS | {f"replica.{key}": value}, has_replica=True)
    cluster.create_volumes(*VOLUMES)
    verify_volumes(cluster, write_volumes(cluster))
    replica = wait_for_replica_error(cluster, expected_error)
    assert replica["restore_point"] is None and replica["lag_seconds"] > 0
    assert cluster.get_metrics(CONTROLLERS[1])["vdarray_array_replica_failing"] == 1
    assert expected_error in get_problem_text(cluster.wait_until_healthy())
    if key == "credentials_file":
        (cluster.directory / value).write_text("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n")
        wait_until_replicated(cluster)


def test_the_first_bucket_is_refused_as_the_replica(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    cluster.create_volumes(*VOLUMES)
    write_volumes(cluster)
    cluster.run_cli("array", "hold", "nightly")
    settings = cluster.get_bucket_settings()
    cluster.stop()
    set_config_values(cluster, "replica", {"endpoint": settings["endpoint"], "bucket": settings["bucket"]})
    result = run_vdarray("config", "check", "--config", cluster.config_path, check=False)
    assert "give the replica another bucket" in result.stderr

    set_config_values(cluster, "replica", {"endpoint": settings["endpoint"] + "/", "retention": "1s"})
    write_volumes(cluster.start())
    wait_for_replica_error(cluster, "the array's own bucket")
    assert verify_hold(cluster, "nightly")["is_whole"]


@pytest.mark.parametrize("is_table_absent", [False, True])
def test_other_drives_copy_for_a_drive_with_a_wrong_replica(make_cluster, is_table_absent):
    cluster, _ = start_replicated_cluster(make_cluster)
    config_text = cluster.config_path.read_text()
    endpoint = "" if is_table_absent else cluster.get_bucket_settings()["endpoint"] + "/"
    set_config_values(cluster, "replica", {"endpoint": endpoint} | ({"bucket": ""} if is_table_absent else {}))
    cluster.kill_nodes(DRIVES[3])
    cluster.start_node(DRIVES[3])
    cluster.config_path.write_text(config_text)
    cluster.wait_until_healthy()
    contents = write_volumes(cluster)
    wait_until_replicated(cluster)
    assert f"{DRIVES[3]} cannot copy strips" in get_problem_text(cluster.get_status())
    check_restore(cluster, contents)


@pytest.mark.parametrize("loses_everything", [False, True])
def test_lost_objects_of_the_replica_are_copied_again(make_cluster, loses_everything):
    cluster, contents = start_replicated_cluster(make_cluster, {"replica.retention": "2s"})
    cluster.kill_nodes(REPLICA_STORE)
    if loses_everything:
        shutil.rmtree(cluster.directory / REPLICA_STORE)
    for path in list_replica_objects(cluster, "strips+0003"):
        path.unlink()
    cluster.start_node(REPLICA_STORE)
    wait_until(lambda: list_replica_objects(cluster, "strips+0003"), "the strips are copied again")
    wait_until_replicated(cluster)
    check_restore(cluster, contents)


def test_a_restarted_leader_lists_the_strips_before_it_reports_a_restore_point(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    array_id = cluster.get_status()["array_id"]
    cluster.kill_nodes(*CONTROLLERS, REPLICA_STORE)
    # Parity keeps the block maps readable, so only a listing shows this loss.
    for path in list_replica_objects(cluster, "strips+0003"):
        path.unlink()
    cluster.start_node(REPLICA_STORE)
    cluster.set_bucket_denials([{"operations": ["LIST"], "prefix": f"{array_id}/strips/"}], "replica")
    status = cluster.start().wait_for_status(lambda status: status["replica"]["is_failing"], "a listing has failed")
    assert status["replica"]["restore_point"] is None

    cluster.set_bucket_denials([], "replica")
    wait_until_replicated(cluster)
    check_restore(cluster, contents)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_key_rotation_returns_once_the_new_key_opens_the_replica(make_cluster, is_repeated):
    cluster, contents = start_replicated_cluster(make_cluster)
    instant = wait_until_replicated(cluster)["restore_point"]
    old_key_id = cluster.get_status()["encryption"]["key_id"]
    new_key = os.urandom(32).hex() + "\n"
    cluster.key_path.write_text(cluster.key_path.read_text() + new_key)
    cluster.set_bucket_denials([{"operations": ["PUT"]}], "replica")
    if is_repeated:
        with subprocess.Popen([BINARY, "array", "rotate-key", "--directory", cluster.directory]) as process:
            cluster.wait_for_status(lambda status: status["encryption"]["key_id"] != old_key_id
                                    and not status["encryption"]["is_key_pending"], "the new key is in effect")
            process.kill()
    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(cluster.run_cli, "array", "rotate-key", check=False)
        cluster.wait_for_status(lambda status: status["encryption"]["key_id"] != old_key_id, "the key has changed")
        cluster.wait_for_status(lambda status: status["replica"]["lag_seconds"] > 3, "the replica lacks the change")
        assert not wait([rotation], timeout=4 if is_repeated else 0).done  # The command first waits for 2 s.
        cluster.set_bucket_denials([], "replica")
        assert rotation.result().returncode == (3 if is_repeated else 0)
    cluster.key_path.write_text(new_key)
    destroy_region(cluster)
    assert verify_bucket(cluster, "--bucket", "replica", "--before", instant)["is_whole"]
    run_restore(cluster)
    verify_volumes(cluster.start(), contents)


def test_a_repeated_key_rotation_does_not_wait_for_a_lagging_replica_that_has_the_key(make_cluster):
    cluster, _ = start_replicated_cluster(make_cluster)
    assert wait_until_replicated(cluster)["key_id"] == cluster.get_status()["encryption"]["key_id"]
    cluster.set_bucket_denials([{"operations": ["PUT"]}], "replica")
    cluster.create_volumes("unreplicated")
    assert cluster.run_cli("array", "rotate-key", check=False).returncode == 3


def test_a_slow_copy_pins_its_restore_point_up_to_the_limit(make_cluster):
    settings = {"replica.pin_limit": "3MiB", "replica.request_timeout": "120s"}
    cluster, _ = start_replicated_cluster(make_cluster, settings)
    array_id = cluster.get_status()["array_id"]
    shard = cluster.list_volumes()[VOLUMES[0]]["shard"]
    # The drives' uploads hang, so the leader keeps copying one restore point. Until then, manifests must not hang.
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/", "effect": "hang"}], "replica")
    cluster.write_volume(VOLUMES[0], os.urandom(MIB))
    cluster.wait_for_status(lambda status: status["replica"]["remaining_bytes"] > 0, "the copy has started")
    cluster.set_bucket_denials([{"operations": ["PUT"], "effect": "hang"}], "replica")

    def discard_volume(volume):
        with cluster.open_volume(volume) as handle:
            handle.trim(handle.get_size(), 0)

    def has_only_new_strips():
        return old_strips.isdisjoint(list_objects(cluster, f"{array_id}/strips/"))

    old_strips = {path for path in list_objects(cluster, f"{array_id}/strips/") if f"+{shard:04x}+0" in path.name[-40:]}
    discard_volume(VOLUMES[0])
    status = cluster.wait_for_status(lambda status: status["replica"]["pinned_bytes"] > 0, "the garbage is pinned")
    cluster.wait_for_status(lambda later: later["replica"]["lag_seconds"] > status["replica"]["lag_seconds"] + 2,
                            "the deletions would have ended")
    assert not has_only_new_strips()
    for volume in VOLUMES[1:]:
        discard_volume(volume)
    wait_for_replica_error(cluster, "replica.pin_limit")
    wait_until(has_only_new_strips, "the first bucket has dropped the garbage")


def test_retention_keeps_a_purged_volume_and_then_frees_it(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    instant = wait_until_replicated(cluster)["restore_point"]
    old_strips = set(list_replica_objects(cluster, "strips"))
    for volume in VOLUMES:
        cluster.run_cli("volume", "delete", volume, "--force", "--purge")
    wait_until_replicated(cluster)
    assert verify_bucket(cluster, "--bucket", "replica")["volumes"] == []
    assert verify_bucket(cluster, "--bucket", "replica", "--before", instant)["instant"] == instant

    image_path = cluster.scratch_directory / "volume.raw"
    run_vdarray("volume", "export", VOLUMES[0], image_path, "--config", cluster.config_path, "--bucket", "replica",
                "--before", instant)
    with image_path.open("rb") as image:
        assert image.read(len(contents[VOLUMES[0]])) == contents[VOLUMES[0]]

    drill = start_blank_cluster(make_cluster, cluster, {"replica": cluster.get_bucket_settings("replica")})
    assert "oldest restore point" in get_restore_error(drill, "--drill", "--before", "2001-01-01T00:00:00Z")
    assert run_restore(drill, "--drill", "--before", instant)["instant"] == instant
    verify_volumes(drill.start(), contents)
    drill.stop()

    cluster.stop()
    cluster.start({"replica.retention": "1s"})
    wait_until(lambda: not any(path.exists() for path in old_strips), "the expired strips are deleted")
    array_id = cluster.get_status()["array_id"]
    assert verify_bucket(cluster, "--bucket", "replica", "--array-id", array_id)["is_whole"]


def test_every_retained_restore_point_is_whole_under_load(make_cluster):
    cluster, _ = start_replicated_cluster(make_cluster, {"replica.retention": "2s"})
    first_manifest = list_replica_objects(cluster, "points")[-1]
    with run_checked_load(cluster) as load:
        load.wait_for_seconds(4)
        wait_until(lambda: not first_manifest.exists(), "the first restore point has expired")
        cluster.kill_nodes(CONTROLLERS[0])
    stop_time = time.time()
    cluster.stop()
    shutil.rmtree(cluster.directory / OBJECT_STORE)
    cluster.start_node(OBJECT_STORE)
    cluster.start_node(REPLICA_STORE)
    report = verify_bucket(cluster)
    instants = []
    for _ in list_replica_objects(cluster, "points")[1:]:
        assert report["is_whole"]
        instants.append(report["instant"])
        earlier_time = datetime.fromisoformat(report["instant"]) - timedelta(milliseconds=1)
        report = verify_bucket(cluster, "--quick", "--before", earlier_time.isoformat())
    assert report["is_whole"] and instants and parse_time(report["instant"]) <= stop_time - 2


@pytest.mark.xfail(strict=False, reason="no object records the replica.retention of the source")
def test_a_drill_uses_the_retention_of_its_source(make_cluster):
    source, _ = start_replicated_cluster(make_cluster, {"replica.retention": "20s"})
    replica_settings = source.get_bucket_settings("replica")
    drill = start_blank_cluster(
        make_cluster, source, {"restore_source": {key: replica_settings[key] for key in ["endpoint", "bucket"]}})
    point_time = datetime.now().astimezone().isoformat()
    write_volumes(source)
    wait_until_replicated(source)
    time.sleep(10)  # Half of the retention.
    assert "Raise replica.retention" in get_restore_error(drill, "--drill", "--before", point_time)
