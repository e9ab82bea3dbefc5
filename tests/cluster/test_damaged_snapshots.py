"""A forced takeover from old log devices must not let a snapshot return other data than it was taken with."""

import os
import shutil

import nbd
import pytest

from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE

SETTINGS = {"log.device_size": "32MiB", "store.flush_age": "1h"}


def copy_log_devices(cluster, names):
    cluster.run_cli("array", "hold", "copied")  # Keeps the segments that the copies refer to.
    cluster.stop()
    for name in names:
        shutil.copy(cluster.get_node(name)["log_path"], cluster.scratch_directory / name)
    cluster.start()


def force_copied_log_devices(cluster, names):
    nodes = [*DRIVES, *CONTROLLERS]
    cluster.kill_nodes(*nodes)
    for name in names:
        shutil.move(cluster.scratch_directory / name, cluster.get_node(name)["log_path"])
    for name in nodes:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["can_force_takeover"], "the log devices are refused")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")


def assert_snapshot_damaged(cluster, name):
    cluster.wait_for_status(lambda status: name in str(status["problems"]), f"status names {name}")
    with pytest.raises(nbd.Error, match="Input/output error"):
        cluster.read_volume(name, MIB)


def write_and_snapshot(cluster, volume, snapshot_name):
    data = os.urandom(MIB)
    cluster.write_volume(volume, data)
    cluster.run_cli("snapshot", "create", snapshot_name, volume)
    return data


def create_volume_on_second_drive_group(cluster):
    cluster.create_volumes("a", "b", "c", "d")
    shards = cluster.get_status()["shards"]
    volumes = cluster.list_volumes()
    return next(name for name, volume in volumes.items() if shards[volume["shard"]]["log_drive_group"] == 1)


def test_snapshot_of_lost_writes_stays_damaged_until_it_is_deleted(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    volume = create_volume_on_second_drive_group(cluster)
    whole_data = write_and_snapshot(cluster, volume, "whole")
    copy_log_devices(cluster, DRIVES[7:])
    write_and_snapshot(cluster, volume, "lost")
    cluster.run_cli("array", "hold", "later")
    force_copied_log_devices(cluster, DRIVES[7:])
    assert_snapshot_damaged(cluster, f"{volume}@lost")

    # The repeated marker is first in the log, and then flushed.
    cluster.write_volume(volume, os.urandom(MIB))
    for hold_name in ["first", "second"]:
        cluster.stop()
        assert_snapshot_damaged(cluster.start(), f"{volume}@lost")
        cluster.run_cli("array", "hold", hold_name, check=False)
    new_data = write_and_snapshot(cluster, volume, "new")
    assert cluster.read_volume(f"{volume}@new", MIB) == new_data
    assert cluster.read_volume(f"{volume}@whole", MIB) == whole_data
    cluster.run_cli("snapshot", "delete", f"{volume}@lost")
    cluster.wait_until_healthy()


def test_deleted_snapshot_that_an_older_catalog_lists_is_damaged(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    volume = create_volume_on_second_drive_group(cluster)
    whole_data = write_and_snapshot(cluster, volume, "whole")
    write_and_snapshot(cluster, volume, "deleted")
    copy_log_devices(cluster, DRIVES[:7])
    cluster.run_cli("snapshot", "delete", f"{volume}@deleted")
    # The first hold copies the catalog, after which the shard learns of the deletion.
    for hold_name in ["first", "second"]:
        cluster.write_volume(volume, os.urandom(MIB))
        cluster.run_cli("array", "hold", hold_name)
    cluster.kill_nodes(OBJECT_STORE)  # Its later copy of the catalog would rule out a forced takeover.
    force_copied_log_devices(cluster, DRIVES[:7])
    assert_snapshot_damaged(cluster, f"{volume}@deleted")
    assert cluster.read_volume(f"{volume}@whole", MIB) == whole_data
