"""`array hold` and `array release`, and restores of held restore points while the source is under load."""

import os
import shutil

import pytest

from checked_load import run_checked_load
from harness import CONTROLLERS, DRIVES, OBJECT_STORE, make_credentials_environment, wait_until
from recovery import (
    DATA_SIZE, VOLUMES, copy_bucket, get_endpoint_setting, get_problem_text, get_qualified_name, get_restore_error,
    list_objects, replace_nodes, run_restore, select_volumes, start_blank_cluster, start_filled_cluster, verify_bucket,
    verify_hold, verify_volumes, wait_until_restorable, write_volumes,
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
        report = verify_hold(cluster, name)
        assert report["is_whole"] and report["segment_count"] >= len(VOLUMES)

    first_name = get_qualified_name(cluster, "first")
    cluster.run_cli("array", "release", "first")
    wait_until(lambda: not first_strips & list_strip_names(cluster, array_id), "the first hold's strips are deleted")
    assert verify_hold(cluster, "second")["is_whole"]
    assert "hold second" in cluster.get_cli_error("array", "verify", "--bucket-only", "--hold", first_name)
    cluster.run_cli("array", "release", "second")
    wait_until(lambda: not second_strips & list_strip_names(cluster, array_id), "the second hold's strips are deleted")
    assert cluster.run_json("array", "holds") == list_objects(cluster, f"{array_id}/holds/") == []


@pytest.mark.parametrize("has_takeover", [False, True])
def test_a_release_frees_space_in_a_bucket_at_its_quota(make_cluster, has_takeover):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    held_strips = list_strip_names(cluster, array_id)
    discard_volumes(cluster)
    wait_until_collected(cluster, held_strips)
    write_volumes(cluster)
    wait_until_restorable(cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"]}])
    if has_takeover:
        cluster.kill_nodes(CONTROLLERS[1])
    discard_volumes(cluster)
    cluster.run_cli("array", "release", "nightly")
    wait_until(lambda: not held_strips & list_strip_names(cluster, array_id), "the hold's strips are deleted", 30)
    assert verify_bucket(cluster)["is_whole"]


def test_hold_commands_report_errors(cluster):
    array_id = cluster.get_status()["array_id"]
    assert "not valid" in cluster.get_cli_error("array", "hold", "a/b")
    assert "does not exist" in cluster.get_cli_error("array", "release", "absent")
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "hold-0", "--timeout", "500ms")
    cluster.set_bucket_denials([])
    wait_until(lambda: cluster.run_json("array", "holds")[0]["state"] == "active", "the hold is active")
    assert "exists" in cluster.get_cli_error("array", "hold", "hold-0")
    (manifest_path,) = list_objects(cluster, f"{array_id}/holds/")
    for index in range(1, 16):
        cluster.run_cli("array", "hold", f"hold-{index}")
    assert "limit" in cluster.get_cli_error("array", "hold", "hold-16")
    assert "hold-15" in cluster.run_cli("status").stdout

    cluster.stop()
    manifest_path.unlink()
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


def create_hold_and_remove_its_strips(cluster, array_id):
    cluster.run_cli("array", "hold", "nightly")
    held_strips = list_strip_names(cluster, array_id)
    discard_volumes(cluster)
    wait_until_collected(cluster, held_strips)
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/strips/"):
        if path.name.replace("+", "-") in held_strips:
            path.unlink()


def test_the_advised_verification_of_a_damaged_hold_works_on_a_drill(make_cluster):
    cluster, _, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "drill")
    array_id = run_restore(replace_nodes(cluster), "--hold", "drill", "--drill")["array_id"]
    cluster.start().wait_until_healthy()
    create_hold_and_remove_its_strips(cluster, array_id)
    status = cluster.start().wait_for_status(lambda status: "lost objects of hold" in get_problem_text(status),
                                             "the loss is reported")
    (action,) = [problem["action"] for problem in status["problems"] if "lost objects" in problem["description"]]
    assert "with missing data" in cluster.get_cli_error(*action.split("`")[1].split()[1:])


def test_the_advised_verification_of_a_damaged_hold_works_on_a_drill_from_another_bucket(make_cluster):
    source, _, _ = start_filled_cluster(make_cluster)
    source.run_cli("array", "hold", "drill")
    source.stop()
    source.start_node(OBJECT_STORE)
    cluster = start_blank_cluster(make_cluster, source, {"restore_source": get_endpoint_setting(source)})
    array_id = run_restore(cluster, "--hold", "drill", "--drill")["array_id"]
    cluster.start().wait_until_healthy()
    create_hold_and_remove_its_strips(cluster, array_id)
    status = cluster.start().wait_for_status(lambda status: "lost objects of hold" in get_problem_text(status),
                                             "the loss is reported")
    (action,) = [problem["action"] for problem in status["problems"] if "lost objects" in problem["description"]]
    assert "with missing data" in cluster.get_cli_error(*action.split("`")[1].split()[1:])


def truncate_object(data):
    return data[:len(data) // 2]


def zero_object(data):
    return bytes(len(data))


@pytest.mark.parametrize("damage_object", [truncate_object, zero_object])
def test_a_hold_waits_for_the_repair_of_damaged_objects(make_cluster, damage_object):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/strips/"):
        path.write_bytes(damage_object(path.read_bytes()))
    cluster.start_node(OBJECT_STORE)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/0"}])
    assert "still pending" in cluster.start().get_cli_error("array", "hold", "nightly", "--timeout", "4s")
    cluster.set_bucket_denials([])
    wait_until(lambda: cluster.run_json("array", "holds")[0]["state"] == "active", "the hold is active")
    assert verify_hold(cluster, "nightly")["is_whole"]


def test_a_takeover_repeats_no_download_for_a_pending_hold(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    stored_size = sum(path.stat().st_size for path in list_objects(cluster, f"{array_id}/strips/"))

    def get_downloaded_size():
        return cluster.sum_metric("vdarray_object_store_get_bytes_total", DRIVES)

    initial_size = get_downloaded_size()
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "10ms")
    # `stored_size` can include the output of an unfinished collection pass, and the owner downloads for a late drive.
    wait_until(lambda: get_downloaded_size() - initial_size >= 0.92 * stored_size, "the drives have read the objects")
    cluster.kill_nodes(CONTROLLERS[1])
    cluster.set_bucket_denials([])
    wait_until(lambda: cluster.run_json("array", "holds")[0]["state"] == "active", "the hold is active")
    assert get_downloaded_size() - initial_size < 1.4 * stored_size  # The killed controller owned half.


def test_an_active_hold_has_no_corrupt_object(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.kill_nodes(OBJECT_STORE)
    for path in list_objects(cluster, f"{array_id}/strips/0003/"):
        path.write_bytes(zero_object(path.read_bytes()))
    cluster.start_node(OBJECT_STORE)
    cluster.run_cli("array", "hold", "nightly")
    assert verify_hold(cluster, "nightly")["is_whole"]


def wait_until_holds_are_active(cluster):
    wait_until(lambda: {hold["state"] for hold in cluster.run_json("array", "holds")} == {"active"},
               "the holds are active")


def test_a_volume_can_be_deleted_while_a_hold_reads_its_objects(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    shard = cluster.list_volumes()[VOLUMES[0]]["shard"]
    strip_names = {name for name in list_strip_names(cluster, array_id) if int(name.split("-")[3], 16) == shard}
    cluster.set_bucket_denials([{"operations": ["GET"], "prefix": f"{array_id}/strips/0", "effect": "hang"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "1s")
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    assert VOLUMES[0] not in cluster.list_volumes()
    cluster.set_bucket_denials([])
    wait_until_holds_are_active(cluster)
    wait_until_collected(cluster, strip_names)
    run_restore(replace_nodes(cluster), "--hold", "nightly")
    verify_volumes(cluster.start(), contents)


@pytest.mark.parametrize("hold_name", ["first", "second"])
def test_a_pending_hold_keeps_only_the_volumes_that_were_deleted_after_its_creation(make_cluster, hold_name):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "first", "--timeout", "10ms")
    for volume in VOLUMES[:2]:
        cluster.run_cli("volume", "delete", volume, "--force", "--purge")
    cluster.run_cli("volume", "create", VOLUMES[0], "--size", "64MiB")
    new_data = os.urandom(DATA_SIZE)
    cluster.write_volume(VOLUMES[0], new_data)
    assert "still pending" in cluster.get_cli_error("array", "hold", "second", "--timeout", "10ms")
    cluster.kill_nodes(*CONTROLLERS)  # The successors choose new roots for both holds.
    cluster.start().wait_for_status(lambda status: "2 deleted volume" in get_problem_text(status), "they are reported")
    cluster.set_bucket_denials([])
    wait_until_holds_are_active(cluster)

    run_restore(replace_nodes(cluster), "--hold", hold_name)
    if hold_name == "first":
        contents[f"{VOLUMES[0]}-1"] = contents[VOLUMES[0]]
    else:
        del contents[VOLUMES[1]]
    contents[VOLUMES[0]] = new_data
    verify_volumes(cluster.start(), contents)
    assert cluster.list_volumes().keys() == contents.keys()


def test_a_restore_without_hold_keeps_the_deletions_in_a_held_catalog(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "10ms")
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    cluster.run_cli("volume", "create", VOLUMES[0], "--size", "64MiB")
    contents[VOLUMES[0]] = os.urandom(DATA_SIZE)
    cluster.write_volume(VOLUMES[0], contents[VOLUMES[0]])
    cluster.stop()  # The hold is taken again, so its catalog has the deletion.
    wait_until_holds_are_active(cluster.start())
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/") + list_objects(cluster, f"{array_id}/points/"):
        path.unlink()
    run_restore(replace_nodes(cluster))
    verify_volumes(cluster.start(), contents)
    assert cluster.list_volumes().keys() == contents.keys()


def test_a_group_keeps_its_shard_while_a_pending_hold_has_its_deleted_volumes(cluster):
    cluster.create_volumes("ungrouped")
    cluster.create_volumes("first", group="database")
    shard = cluster.list_volumes()["first"]["shard"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{cluster.get_status()['array_id']}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "10ms")
    for volume in ["ungrouped", "first"]:
        cluster.run_cli("volume", "delete", volume, "--force", "--purge")
    cluster.create_volumes("second", group="database")
    assert cluster.list_volumes()["second"]["shard"] == shard


def test_a_pending_hold_is_taken_again_after_a_restart(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "1s")
    qualified_name = cluster.run_json("array", "holds")[0]["qualified_name"]
    contents = write_volumes(cluster)
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    cluster.stop()
    cluster.start()
    wait_until_holds_are_active(cluster)
    assert len(list_objects(cluster, f"{array_id}/holds/")) == 1
    run_restore(replace_nodes(cluster), "--hold", qualified_name)
    verify_volumes(cluster.start(), contents)


def test_a_hold_has_no_object_until_every_shard_has_flushed(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    shard = cluster.list_volumes()[VOLUMES[0]]["shard"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/{drive:04x}/{shard:04x}/"}
                                for drive in range(len(DRIVES))])
    contents[VOLUMES[0]] = os.urandom(DATA_SIZE)
    cluster.write_volume(VOLUMES[0], contents[VOLUMES[0]])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "1s")
    assert not list_objects(cluster, f"{array_id}/holds/")
    cluster.set_bucket_denials([])
    wait_until_holds_are_active(cluster)
    assert verify_hold(cluster, "nightly")["is_whole"]
    run_restore(replace_nodes(cluster), "--hold", "nightly")
    verify_volumes(cluster.start(), contents)


@pytest.mark.parametrize("damage_object", [zero_object, truncate_object, None])
def test_a_hold_repairs_the_damaged_objects_of_a_drive_that_is_down(make_cluster, damage_object):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.kill_nodes(DRIVES[3], OBJECT_STORE)
    paths = list_objects(cluster, f"{array_id}/strips/0003/")
    assert paths
    for path in paths:
        if damage_object:
            path.write_bytes(damage_object(path.read_bytes()))
        else:
            path.unlink()
    cluster.start_node(OBJECT_STORE)
    cluster.run_cli("array", "hold", "nightly", "--timeout", "20s")
    assert verify_hold(cluster, "nightly")["is_whole"]


def test_repetitions_during_an_outage_do_not_use_up_the_holds(cluster):
    array_id = cluster.get_status()["array_id"]
    cluster.set_bucket_denials([{"prefix": f"{array_id}/holds/"}])
    for _ in range(20):
        assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "10ms")
    cluster.set_bucket_denials([])
    wait_until(lambda: [hold["state"] for hold in cluster.run_json("array", "holds")] == ["active"],
               "one active hold remains")
    assert verify_hold(cluster, "nightly")["is_whole"]


def test_a_partial_hold_restores_the_volumes_without_a_lost_segment(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster, {"store.strip_size": "64KiB"})
    shard = cluster.list_volumes()[VOLUMES[0]]["shard"]
    cluster.stop()
    paths = list_objects(cluster, f"{array_id}/strips/*/{shard:04x}/")
    for path in sorted(paths, key=lambda path: path.name.rpartition("+")[2])[:7]:
        path.unlink()
    for name in DRIVES:
        shutil.rmtree(cluster.directory / name / "data")
    assert "is partial" in cluster.start().get_cli_error("array", "hold", "nightly", "--timeout", "30s")
    assert [hold["state"] for hold in cluster.run_json("array", "holds")] == ["partial"]
    held_strips = {name for name in list_strip_names(cluster, array_id) if int(name.split("-")[3], 16) != shard}
    discard_volumes(cluster)
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    wait_until_collected(cluster, held_strips)
    assert select_volumes(verify_hold(cluster, "nightly"), "missing") == VOLUMES[:1]
    run_restore(replace_nodes(cluster), "--hold", "nightly", "--accept-data-loss")
    verify_volumes(cluster.start(), {volume: contents[volume] for volume in VOLUMES[1:]})


def test_a_released_hold_that_returns_is_kept_until_its_prefix_is_deleted(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    held_strips = list_strip_names(cluster, array_id)
    roots = {path: path.read_bytes() for path in list_objects(cluster, f"{array_id}/holds/")}
    qualified_name = get_qualified_name(cluster, "nightly")
    cluster.run_cli("array", "release", "nightly")
    cluster.stop()
    for path, data in roots.items():
        path.write_bytes(data)
    discard_volumes(cluster.start())
    wait_until_collected(cluster, held_strips)
    cluster.run_cli("array", "hold", "other")
    cluster.run_cli("array", "release", "other")
    cluster.wait_for_status(lambda status: "1 released hold" in get_problem_text(status), "the hold is reported")
    assert verify_bucket(cluster, "--hold", qualified_name)["is_whole"]

    cluster.kill_nodes(OBJECT_STORE)
    for path in roots:
        path.unlink()
    cluster.start_node(OBJECT_STORE)
    wait_until(lambda: not held_strips & list_strip_names(cluster, array_id), "the hold's strips are deleted")


def test_a_drill_needs_only_read_access_to_a_loaded_source(make_cluster):
    source, source_id, contents = start_filled_cluster(make_cluster)
    held_strips = list_strip_names(source, source_id)
    source.run_cli("array", "hold", "drill")
    discard_volumes(source)
    source.set_bucket_denials([{"access_key_id": "drill", "operations": ["PUT", "DELETE"], "prefix": f"{source_id}/"}])
    environment = make_credentials_environment("drill")
    drill = start_blank_cluster(make_cluster, source, {"object_store": get_endpoint_setting(source)}, env=environment)
    with run_checked_load(source):
        wait_until_collected(source, held_strips)
        assert "hold drill" in get_restore_error(drill, "--hold", "absent")
        report = run_restore(drill, "--drill", "--hold", "drill", env=environment)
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
    cluster = start_blank_cluster(make_cluster, source, {})
    with run_checked_load(source) as load:
        load.wait_for_seconds(3)
        copy_bucket(source, cluster)
    source.stop()
    assert select_volumes(run_restore(cluster, "--hold", "copy"), "complete") == VOLUMES
    verify_volumes(cluster.start(), contents)
    cluster.wait_until_healthy()
