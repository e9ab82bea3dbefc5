"""No forced takeover or restore may let a snapshot return other data than it was taken with."""

import os
import shutil

import nbd
import pytest

from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE
from recovery import get_restore_error, list_objects, replace_nodes, run_restore, start_filled_cluster, write_volumes

SETTINGS = {"log.device_size": "32MiB", "store.flush_age": "1h"}


def copy_log_devices(cluster, names):
    cluster.run_cli("array", "hold", "copied")  # Keeps the segments that the copies refer to.
    cluster.stop()
    for name in names:
        shutil.copy(cluster.get_node(name)["log_path"], cluster.scratch_directory / name)
    cluster.start()


def force_copied_log_devices(cluster, names, stopped_nodes=()):
    nodes = [*DRIVES, *CONTROLLERS]
    cluster.kill_nodes(*nodes)
    for name in names:
        shutil.move(cluster.scratch_directory / name, cluster.get_node(name)["log_path"])
    for name in [*stopped_nodes, *nodes]:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["can_force_takeover"], "the log devices are refused")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")


def assert_export_damaged(cluster, name):
    cluster.wait_for_status(lambda status: name in status["redundancy"]["unreadable_volumes"], f"{name} is named")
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
    cluster.wait_until_healthy()
    cluster.kill_nodes(OBJECT_STORE)  # A later root copy would rule out a forced takeover.
    write_and_snapshot(cluster, volume, "lost")
    force_copied_log_devices(cluster, DRIVES[7:], [OBJECT_STORE])
    assert_export_damaged(cluster, f"{volume}@lost")
    assert "was damaged" in cluster.get_cli_error("volume", "clone", f"{volume}@lost", "copy")
    assert "was damaged" in cluster.get_cli_error("volume", "rollback", f"{volume}@lost", "--force")

    # The repeated marker is first in the log, and then flushed.
    cluster.write_volume(volume, os.urandom(MIB))
    for hold_name in ["first", "second"]:
        cluster.stop()
        assert_export_damaged(cluster.start(), f"{volume}@lost")
        cluster.run_cli("array", "hold", hold_name, check=False)
    new_data = write_and_snapshot(cluster, volume, "new")
    assert cluster.read_volume(f"{volume}@new", MIB) == new_data
    assert cluster.read_volume(f"{volume}@whole", MIB) == whole_data
    cluster.run_cli("snapshot", "delete", f"{volume}@lost")
    cluster.wait_until_healthy()


def test_deleted_snapshot_and_clone_that_an_older_catalog_lists_are_damaged(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    volume = create_volume_on_second_drive_group(cluster)
    whole_data = write_and_snapshot(cluster, volume, "whole")
    write_and_snapshot(cluster, volume, "deleted")
    cluster.run_cli("volume", "clone", f"{volume}@whole", "purged")
    head_data = os.urandom(MIB)
    cluster.run_cli("volume", "clone", f"{volume}@whole", "rolled-back")
    cluster.run_cli("snapshot", "create", "start", "rolled-back")
    cluster.write_volume("rolled-back", head_data)
    copy_log_devices(cluster, DRIVES[:7])
    cluster.run_cli("volume", "delete", "purged", "--purge")
    cluster.run_cli("volume", "rollback", "rolled-back@start")
    cluster.run_cli("snapshot", "delete", f"{volume}@deleted")
    # The first hold copies the catalog, after which the shard learns of the deletion.
    for hold_name in ["first", "second"]:
        cluster.write_volume(volume, os.urandom(MIB))
        cluster.run_cli("array", "hold", hold_name)
    cluster.kill_nodes(OBJECT_STORE)  # Its later copy of the catalog would rule out a forced takeover.
    force_copied_log_devices(cluster, DRIVES[:7])
    assert_export_damaged(cluster, f"{volume}@deleted")
    assert_export_damaged(cluster, "purged")
    assert cluster.read_volume("rolled-back", MIB) == head_data
    assert cluster.read_volume(f"{volume}@whole", MIB) == whole_data


def stop_with_earlier_catalog(cluster, array_id, change_array):
    """Leaves the bucket with the shards' newest roots, and a catalog from before change_array()."""
    cluster.run_cli("array", "hold", "earlier")
    change_array()
    for hold_name in ["first", "second"]:
        write_volumes(cluster, waits_for_flush=False)
        cluster.run_cli("array", "hold", hold_name)
        cluster.run_cli("array", "release", hold_name)
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/ffff/") + list_objects(cluster, f"{array_id}/points/"):
        path.unlink()
    return replace_nodes(cluster)


def test_restore_omits_a_snapshot_that_was_deleted_after_its_catalog(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    for name in ["deleted", "kept"]:
        cluster.run_cli("snapshot", "create", name, "--all")
    stop_with_earlier_catalog(cluster, array_id, lambda: cluster.run_cli("snapshot", "delete", "deleted"))
    assert run_restore(cluster, "--newest-shards")["omitted_snapshots"] == ["deleted"]


def test_restore_refuses_a_catalog_that_lacks_a_data_key(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.key_path.write_text(f"{cluster.key_path.read_text()}\n{os.urandom(32).hex()}\n")
    stop_with_earlier_catalog(cluster, array_id, lambda: cluster.run_cli("array", "rotate-key"))
    assert "uses data key 2" in get_restore_error(cluster, "--newest-shards")
