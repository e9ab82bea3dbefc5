"""`array hold` and `array release`, and restores of held restore points while the source is under load."""

import os

from checked_load import run_checked_load
from harness import CONTROLLERS, OBJECT_STORE, make_credentials_environment, wait_until
from recovery import (
    VOLUMES, copy_bucket, get_endpoint_setting, get_problem_text, get_restore_error, list_objects, run_restore,
    select_volumes, start_blank_cluster, start_filled_cluster, verify_bucket, verify_volumes, write_volumes,
)
from slot_file import list_local_strips


def list_strip_names(cluster, array_id):
    """Returns the strips in the bucket, by the names that they have on local disks."""
    return {path.name.replace("+", "-") for path in list_objects(cluster, f"{array_id}/strips/")}


def wait_until_collected(cluster, strip_names):
    wait_until(lambda: strip_names.isdisjoint(list_local_strips(cluster)), "the local disks have dropped the strips")


def discard_volumes(cluster):
    for volume in VOLUMES:
        with cluster.open_volume(volume) as handle:
            handle.trim(handle.get_size(), 0)


def test_holds_survive_restarts_and_release_frees_only_their_objects(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    assert cluster.run_json("array", "hold", "first")["state"] == "active"
    first_strips = list_strip_names(cluster, array_id)
    cluster.kill_nodes(CONTROLLERS[1])
    cluster.wait_for_health("degraded")
    discard_volumes(cluster)
    wait_until_collected(cluster, first_strips)
    write_volumes(cluster)
    cluster.run_cli("array", "hold", "second")
    second_strips = list_strip_names(cluster, array_id) - first_strips
    cluster.stop()
    discard_volumes(cluster.start())
    wait_until_collected(cluster, first_strips | second_strips)
    assert [hold["name"] for hold in cluster.wait_until_healthy()["holds"]] == ["first", "second"]
    for name in ["first", "second"]:
        report = verify_bucket(cluster, "--hold", name)
        assert report["is_whole"] and report["segment_count"] >= len(VOLUMES)

    cluster.run_cli("array", "release", "first")
    wait_until(lambda: not first_strips & list_strip_names(cluster, array_id), "the first hold's strips are deleted")
    assert verify_bucket(cluster, "--hold", "second")["is_whole"]
    assert "hold second" in cluster.get_cli_error("array", "verify", "--bucket-only", "--hold", "first")
    cluster.run_cli("array", "release", "second")
    wait_until(lambda: not second_strips & list_strip_names(cluster, array_id), "the second hold's strips are deleted")
    assert cluster.run_json("array", "holds") == list_objects(cluster, f"{array_id}/holds/") == []


def test_hold_commands_report_errors(cluster):
    array_id = cluster.get_status()["array_id"]
    assert "not valid" in cluster.get_cli_error("array", "hold", "a/b")
    assert "does not exist" in cluster.get_cli_error("array", "release", "absent")
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "hold-0", "--timeout", "500ms")
    cluster.set_bucket_denials([])
    wait_until(lambda: cluster.run_json("array", "holds")[0]["state"] == "active", "the hold is active")
    assert "exists" in cluster.get_cli_error("array", "hold", "hold-0")
    for index in range(1, 16):
        cluster.run_cli("array", "hold", f"hold-{index}")
    assert "limit" in cluster.get_cli_error("array", "hold", "hold-16")
    assert "hold-15" in cluster.run_cli("status").stdout

    cluster.stop()
    list_objects(cluster, f"{array_id}/holds/")[0].unlink()
    cluster.start().wait_for_status(lambda status: "hold hold-0" in get_problem_text(status), "the loss is reported")
    cluster.run_cli("array", "release", "hold-0")
    cluster.wait_until_healthy()


def test_status_names_the_volumes_of_a_hold_that_has_lost_a_strip(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    held_strips = list_strip_names(cluster, array_id)
    path = list_objects(cluster, f"{array_id}/strips/*/{cluster.list_volumes()[VOLUMES[3]]['shard']:04x}/")[0]
    discard_volumes(cluster)
    wait_until_collected(cluster, held_strips)
    cluster.kill_nodes(OBJECT_STORE)
    path.unlink()
    cluster.start_node(OBJECT_STORE)
    cluster.run_cli("array", "verify", "--quick", check=False)  # Otherwise, the next audit is up to 30 s away.
    expected_text = f"the bucket has lost objects of hold nightly; volumes affected: {VOLUMES[3]}"
    status = cluster.wait_for_status(lambda status: get_problem_text(status) == expected_text, "the loss is reported")
    assert status["health"] == "degraded"
    cluster.run_cli("array", "release", "nightly")
    cluster.wait_until_healthy()


def test_a_drill_needs_only_read_access_to_a_loaded_source(make_cluster):
    source, source_id, contents = start_filled_cluster(make_cluster)
    held_strips = list_strip_names(source, source_id)
    source.run_cli("array", "hold", "drill")
    discard_volumes(source)
    source.set_bucket_denials([{"access_key_id": "drill", "operations": ["PUT", "DELETE"], "prefix": f"{source_id}/"}])
    environment = make_credentials_environment("drill")
    drill = start_blank_cluster(make_cluster, {"object_store": get_endpoint_setting(source)}, env=environment)
    with run_checked_load(source):
        wait_until_collected(source, held_strips)
        assert "hold drill" in get_restore_error(drill, "--hold", "absent")
        report = run_restore(drill, "--hold", "drill", env=environment)
        assert report["is_drill"] and select_volumes(report, "complete") == VOLUMES
        for name in CONTROLLERS:
            drill.start_node(name, env=environment)
        assert not drill.wait_until_healthy()["restore"]["is_source_needed"]
        source.run_cli("array", "release", "drill")
        verify_volumes(drill, contents)
        verify_volumes(drill, write_volumes(drill))
    source.wait_until_healthy()


def test_a_copy_made_under_a_hold_is_restored(make_cluster):
    source, _, contents = start_filled_cluster(make_cluster, {"store.flush_age": "1s"})
    contents[VOLUMES[0]] = os.urandom(len(contents[VOLUMES[0]]))
    source.write_volume(VOLUMES[0], contents[VOLUMES[0]])
    source.run_cli("array", "hold", "copy")
    discard_volumes(source)
    cluster = start_blank_cluster(make_cluster, {})
    with run_checked_load(source) as load:
        load.wait_for_seconds(3)
        copy_bucket(source, cluster)
    source.stop()
    assert select_volumes(run_restore(cluster, "--hold", "copy"), "complete") == VOLUMES
    verify_volumes(cluster.start(), contents)
    cluster.wait_until_healthy()
