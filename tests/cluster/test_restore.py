"""`array restore` and `array verify --bucket-only`."""

import os
import time
from datetime import datetime

import nbd
import pytest

from harness import CONTROLLERS, DRIVES, KIB, MIB, wait_until
from nvme_host import IDENTIFY, create_association
from recovery import (
    DATA_SIZE, VOLUMES, get_endpoint_setting, get_problem_text, get_restore_error, list_named_volumes, list_objects,
    list_unreadable_volumes, replace_nodes, run_restore, select_volumes, set_config_values, start_blank_cluster,
    start_filled_cluster, verify_bucket, verify_volumes, wait_until_restorable,
)


def append_to_volumes(cluster, contents):
    for volume, data in contents.items():
        contents[volume] += os.urandom(32 * KIB)
        cluster.write_volume(volume, contents[volume][len(data):], offset=len(data))
    wait_until_restorable(cluster)


def read_namespace_guid(cluster, volume=VOLUMES[0]):
    with create_association(cluster, 0) as association:
        volume_id = cluster.list_volumes()[volume]["id"]
        return association.execute_admin_command(IDENTIFY, (0, 0, 0), volume_id, transfer_size=4096)[2][104:120]


def list_shards(cluster):
    return [volume["shard"] for volume in cluster.list_volumes().values()]


def list_segments(cluster, array_id, shard):
    """Returns the strip objects of each segment of the shard, from the oldest segment to the newest."""
    segments = {}
    for path in list_objects(cluster, f"{array_id}/strips/*/{shard:04x}/"):
        segments.setdefault(path.name.rpartition("+")[2], []).append(path)
    return [segments[name] for name in sorted(segments)]


def delete_objects(paths):
    assert paths
    for path in paths:
        path.unlink()


def deny_strip_uploads(cluster, array_id):
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/"}])


def test_a_drill_does_not_harm_the_running_source(make_cluster):
    source, source_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(source)
    drill = start_blank_cluster(make_cluster, source, {"object_store": get_endpoint_setting(source)})
    assert "vdarray array hold" in get_restore_error(drill, "--drill")
    run_restore(drill, "--drill", "--accept-data-loss")
    drill_contents = dict(contents)
    append_to_volumes(source, contents)
    list_unreadable_volumes(drill.start(), drill_contents)  # Without a hold, a read can fail but is never wrong.
    wait_until_restorable(source)  # Meanwhile, each shard of the drill sweeps for orphans.
    source.stop()
    source.start().wait_until_healthy()
    verify_volumes(source, contents)
    assert verify_bucket(source, "--array-id", source_id)["is_whole"]
    assert read_namespace_guid(drill) != read_namespace_guid(source)


def test_a_discarded_drill_does_not_replace_the_source(make_cluster):
    source, source_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(source)
    guid = read_namespace_guid(source)
    drill = start_blank_cluster(make_cluster, source, {"object_store": get_endpoint_setting(source)})
    run_restore(drill, "--drill", "--accept-data-loss")
    append_to_volumes(drill.start(), dict(contents))
    drill.stop()
    start_time = time.time()
    append_to_volumes(source, contents)
    end_time = time.time()

    assert "--array-id" in get_restore_error(replace_nodes(source))
    report = run_restore(source, "--array-id", source_id)
    verify_volumes(source.start(), contents)
    assert report["source_array_id"] == source_id != report["array_id"]
    assert select_volumes(report, "complete") == VOLUMES
    for volume in report["volumes"]:
        assert start_time < datetime.fromisoformat(volume["restore_point"]).timestamp() < end_time
    assert read_namespace_guid(source) == guid
    source.create_volumes("new")
    assert read_namespace_guid(source, "new")[:8].hex() == report["array_id"]


def test_a_restored_array_that_needs_its_source_is_restored_again(make_cluster):
    cluster, first_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    second_id = run_restore(replace_nodes(cluster))["array_id"]
    assert run_restore(cluster)["array_id"] == second_id != first_id
    deny_strip_uploads(cluster, second_id)
    verify_volumes(cluster.start(), contents)
    status = cluster.get_status()
    assert status["health"] == "degraded" and status["restore"]["is_source_needed"]
    assert first_id in get_problem_text(status)
    assert "still needs the source" in cluster.get_cli_error("array", "hold", "early")

    error = get_restore_error(replace_nodes(cluster))
    assert f"{first_id}: original" in error and f"{second_id}: restored from {first_id}" in error
    assert verify_bucket(cluster, "--array-id", second_id)["needed_source_ids"] == [first_id]
    third_id = run_restore(cluster, "--array-id", second_id)["array_id"]
    verify_volumes(cluster.start(), contents)
    assert not cluster.wait_until_healthy()["restore"]["is_source_needed"]

    delete_objects(list_objects(cluster, first_id) + list_objects(cluster, second_id))
    assert run_restore(replace_nodes(cluster))["source_array_id"] == third_id
    verify_volumes(cluster.start(), contents)


def test_missing_data_is_refused_and_then_reads_as_errors(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster, {"store.strip_size": "64KiB"})
    wait_until_restorable(cluster)
    shards = list_shards(cluster)
    cluster.stop()
    for strips in list_segments(cluster, array_id, shards[0]):
        delete_objects(strips[:2])
    delete_objects(list_segments(cluster, array_id, shards[1])[0][:3])
    delete_objects(list_segments(cluster, array_id, shards[2])[-1])
    for path in list_segments(cluster, array_id, shards[3])[0][:3]:
        os.truncate(path, 100)
    assert list_named_volumes(get_restore_error(replace_nodes(cluster))) == VOLUMES[1:4]

    cluster.stop()
    delete_objects(list_objects(cluster, f"{array_id}/*/{shards[4]:04x}/????????????????-"))
    damaged_volumes = VOLUMES[1:5]
    report = verify_bucket(replace_nodes(cluster), "--quick")
    assert (select_volumes(report, "degraded"), select_volumes(report, "missing")) == (VOLUMES[:1], damaged_volumes)
    assert select_volumes(run_restore(cluster, "--accept-data-loss"), "missing") == damaged_volumes
    assert list_unreadable_volumes(cluster.start(), contents) == damaged_volumes
    cluster.wait_for_status(lambda status: list_named_volumes(get_problem_text(status)) == damaged_volumes,
                            "status names the damaged volumes")

    data = os.urandom(DATA_SIZE)
    cluster.write_volume(VOLUMES[4], data + os.urandom(MIB))
    cluster.wait_until_flushed()
    with cluster.open_volume(VOLUMES[4]) as handle:
        handle.zero(MIB, DATA_SIZE)
    cluster.wait_for_status(lambda status: status["shards"][shards[4]]["stored_bytes"] < MIB, "collection has run")
    assert cluster.read_volume(VOLUMES[4], DATA_SIZE + MIB) == data + bytes(MIB)
    with pytest.raises(nbd.Error):
        cluster.read_volume(VOLUMES[4], 4 * KIB, offset=DATA_SIZE + MIB)

    cluster.run_cli("snapshot", "create", "damaged", VOLUMES[4])
    cluster.run_cli("volume", "clone", f"{VOLUMES[4]}@damaged", "damaged-clone")
    for volume in damaged_volumes:
        cluster.run_cli("volume", "delete", volume, "--purge")
    assert "reads of it fail: damaged-clone." in get_problem_text(cluster.get_status())
    status = cluster.wait_for_status(lambda status: status["capacity"]["snapshot_count"] == 0, "the snapshot is gone")

    def get_report_after_purges():
        report = verify_bucket(cluster, "--quick", "--array-id", status["array_id"])
        names = {volume["name"] for volume in report["volumes"]}
        return report if "damaged-clone" in names and names.isdisjoint(damaged_volumes) else None

    report = wait_until(get_report_after_purges, "a restore point follows the purges", interval=0.2)
    assert select_volumes(report, "missing") == ["damaged-clone"]
    cluster.run_cli("volume", "delete", "damaged-clone", "--purge")
    cluster.wait_until_healthy()
    cluster.create_volumes(*damaged_volumes)
    verify_volumes(cluster, contents | dict.fromkeys(damaged_volumes, bytes(DATA_SIZE)))


def test_verification_finds_corrupt_strips_and_a_restore_rebuilds_them(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    shards = list_shards(cluster)
    cluster.stop()
    for path in list_segments(cluster, array_id, shards[5])[0][:2]:
        path.write_bytes(os.urandom(path.stat().st_size))
    for name in ["0123456789abcdef+notes", f"{array_id}+roots+0005+notes", f"{array_id}+zzz"]:
        path.with_name(name).write_text("not written by the array")
    assert select_volumes(verify_bucket(replace_nodes(cluster)), "degraded") == [VOLUMES[5]]
    restored_id = run_restore(cluster)["array_id"]
    verify_volumes(cluster.start(), contents)
    cluster.wait_until_healthy()
    report = verify_bucket(cluster, "--array-id", restored_id)
    assert report["is_whole"] and report["needed_source_ids"] == []


def test_deletions_by_the_source_harm_only_a_drill_without_a_hold(make_cluster):
    source, source_id, old_contents = start_filled_cluster(make_cluster)
    wait_until_restorable(source)
    drill = start_blank_cluster(make_cluster, source, {"restore_source": get_endpoint_setting(source)})
    run_restore(drill, "--drill", "--accept-data-loss")
    old_strips = list_objects(source, f"{source_id}/strips/*/0000/")
    source.run_cli("volume", "delete", VOLUMES[0], "--purge")
    wait_until(lambda: not any(path.exists() for path in old_strips), "the source has deleted the strips")
    assert list_unreadable_volumes(drill.start(), old_contents) == VOLUMES[:1]
    status = drill.wait_for_status(lambda status: list_named_volumes(get_problem_text(status)) == VOLUMES[:1],
                                   "status names the volume")
    assert status["health"] != "healthy" and status["restore"]["is_source_needed"]
    source.wait_until_healthy()


def test_a_node_without_the_source_setting_does_not_release_the_source(make_cluster):
    source, _, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(source)
    source.kill_nodes(*CONTROLLERS)
    cluster = start_blank_cluster(make_cluster, source, {"restore_source": get_endpoint_setting(source)})
    assert not run_restore(cluster)["is_drill"]
    cluster.stop()
    set_config_values(cluster, "restore_source", {"endpoint": ""})
    assert list_unreadable_volumes(cluster.start(), contents) == VOLUMES
    assert cluster.get_status()["restore"]["is_source_needed"]
    cluster.stop()
    set_config_values(cluster, "restore_source", get_endpoint_setting(source))
    verify_volumes(cluster.start(), contents)
    cluster.wait_until_healthy()

    verify_volumes(source.start(), contents)
    cluster.wait_for_status(lambda status: "same NVMe identifiers" in get_problem_text(status), "the source is noticed")


def test_drives_without_the_source_setting_do_not_release_the_source(make_cluster):
    source, _, contents = start_filled_cluster(make_cluster)
    source.run_cli("array", "hold", "drill")
    cluster = start_blank_cluster(make_cluster, source, {})
    set_config_values(cluster, "restore_source", get_endpoint_setting(source))
    run_restore(cluster, "--drill", "--hold", "drill")
    cluster.start()
    wait_until(lambda: all("cannot repair strip" in cluster.read_log(name) for name in DRIVES), "all strips are lost")
    assert cluster.get_status()["restore"]["is_source_needed"]
    cluster.stop()
    assert not cluster.start().wait_until_healthy()["restore"]["is_source_needed"]
    verify_volumes(cluster, contents)


def test_nodes_of_the_old_array_that_return_harm_nothing(make_cluster):
    cluster, old_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    cluster.pause_nodes(CONTROLLERS[0])
    cluster.kill_nodes(CONTROLLERS[1], *DRIVES)
    drive_directory, old_drive_directory = cluster.directory / DRIVES[0], cluster.scratch_directory / "old-drive"
    drive_directory.rename(old_drive_directory)
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    new_id = run_restore(cluster)["array_id"]

    cluster.allow_exit(CONTROLLERS[0])
    cluster.resume_nodes(CONTROLLERS[0])
    cluster.wait_for_exit(CONTROLLERS[0])
    assert old_id in cluster.read_log(CONTROLLERS[0]).splitlines()[-1]
    assert cluster.start().wait_until_healthy()["array_id"] == new_id
    append_to_volumes(cluster, contents)

    cluster.kill_nodes(DRIVES[0])
    drive_directory.rename(cluster.scratch_directory / "new-drive")
    old_drive_directory.rename(drive_directory)
    cluster.start_node(DRIVES[0])
    append_to_volumes(cluster, contents)
    verify_volumes(cluster, contents)
    cluster.wait_for_status(lambda status: status["health"] == "degraded" and DRIVES[0] in get_problem_text(status),
                            f"the array is degraded and a problem names {DRIVES[0]}")
    assert all(verify_bucket(cluster, "--array-id", array_id)["is_whole"] for array_id in [old_id, new_id])


def test_array_is_not_restored_without_a_permission(cluster):
    wait_until_restorable(cluster)
    replace_nodes(cluster).set_bucket_denials([{"operations": ["DELETE"], "prefix": ""}])
    assert "cannot hold an array: DELETE" in get_restore_error(cluster)
