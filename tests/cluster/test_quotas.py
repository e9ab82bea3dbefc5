"""Quotas and reservations keep one volume from taking the space of the others."""

import errno
import itertools
import os

import nbd

from harness import MIB, wait_until

SMALL_ARRAY = {"drive.data_capacity": 640 * MIB // 12, "store.strip_size": "128KiB", "store.flush_age": "200ms"}


def try_write(cluster, volume, size=4096, offset=0, controller=0):
    try:
        cluster.write_volume(volume, os.urandom(size), offset, controller)
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC
        return False
    return True


def write_until_refused(cluster, volume):
    """Returns the number of bytes that were accepted."""
    offsets = itertools.count(0, MIB)
    wait_until(lambda: not try_write(cluster, volume, MIB, next(offsets)), f"{volume} is full", interval=0.1)
    return next(offsets) - MIB


def wait_for_used_size(cluster, volume, size):
    wait_until(lambda: size <= cluster.list_volumes()[volume]["used_bytes"] <= 1.02 * size, f"{volume} uses {size}")


def test_quota_of_a_clone_counts_only_its_own_blocks_and_survives_a_failover(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("production", "deleted")
    cluster.write_volume("production", os.urandom(64 * MIB))
    cluster.run_cli("volume", "delete", "deleted")
    cluster.run_cli("snapshot", "create", "base", "production")
    cluster.run_cli("volume", "clone", "production@base", "staging", "--quota", "16MiB")
    cluster.run_cli("snapshot", "delete", "base")
    assert try_write(cluster, "staging", 8 * MIB)
    wait_for_used_size(cluster, "staging", 8 * MIB)
    wait_for_used_size(cluster, "production", 64 * MIB)

    cluster.run_cli("snapshot", "create", "own", "staging")
    assert write_until_refused(cluster, "staging") >= 8 * MIB
    assert try_write(cluster, "production")
    assert "a quota is reached" in cluster.run_cli("status").stdout
    assert [volume["name"] for volume in cluster.run_json("volume", "list", "--deleted")] == ["deleted"]

    owner = cluster.list_volumes()["staging"]["owner"]
    survivor = 1 - int(owner[-1])
    cluster.kill_nodes(owner)
    cluster.wait_for_status(lambda status: all(shard["owner"] not in (owner, None) for shard in status["shards"]),
                            "the survivor owns every shard")
    wait_until(lambda: not try_write(cluster, "staging", controller=survivor), "the survivor enforces the quota")
    with cluster.open_volume("staging", survivor) as handle:
        handle.trim(256 * MIB, 0)
    wait_until(lambda: try_write(cluster, "staging", controller=survivor), "the discard has made room")


def test_quota_of_a_volume_group_covers_its_later_members(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("first", group="test")
    cluster.run_cli("volume", "limit", "--group", "test", "--quota", "12MiB")
    cluster.create_volumes("second", group="test")
    assert try_write(cluster, "first", 8 * MIB)
    assert write_until_refused(cluster, "second") >= 4 * MIB
    assert not try_write(cluster, "first")
    (volume_group,) = cluster.run_json("volume", "groups")
    assert volume_group["volumes"] == ["first", "second"]
    assert volume_group["used_bytes"] >= volume_group["quota_bytes"] == 12 * MIB
    cluster.run_cli("volume", "limit", "--group", "test", "--quota", "0")
    wait_until(lambda: try_write(cluster, "first"), "the quota has ended")


def test_reserved_space_remains_when_another_volume_fills_the_array(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("production", "staging")
    cluster.run_cli("volume", "limit", "production", "--reserve", "500MiB")
    assert "more can be reserved" in cluster.get_cli_error("volume", "limit", "staging", "--reserve", "100MiB")
    write_until_refused(cluster, "staging")
    assert "reserved for other volumes" in cluster.run_cli("status").stdout
    assert try_write(cluster, "production", 480 * MIB)


def test_space_limit_errors_name_their_cause(shared_cluster):
    shared_cluster.create_volumes("data")
    for arguments, expected_text in [
        (["--quota", "1G"], "give the name of a volume, or --group"),
        (["data", "--quota", "100"], "with its unit"),
        (["data", "--quota", "2MiB", "--reserve", "3MiB"], "exceeds the quota"),
        (["--group", "absent", "--quota", "1G"], "has no volumes"),
        (["--group", "absent", "--iops", "5"], "excludes"),
    ]:
        assert expected_text in shared_cluster.get_cli_error("volume", "limit", *arguments)


def test_undelete_restores_a_reservation_only_if_it_still_fits(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("old", "new", "unreserved")
    cluster.run_cli("volume", "limit", "old", "--reserve", "500MiB")
    cluster.run_cli("volume", "delete", "old")
    assert cluster.run_json("volume", "undelete", "old")["reserved_bytes"] == 500 * MIB

    cluster.run_cli("volume", "delete", "old")
    cluster.run_cli("volume", "limit", "new", "--reserve", "500MiB")
    output = cluster.run_cli("volume", "undelete", "old").stdout
    assert "reserved for other volumes" not in cluster.run_cli("status").stdout
    assert try_write(cluster, "unreserved")
    assert "reservation of 500MiB no longer fits" in output


def test_undelete_and_lock_are_refused_if_a_deleted_volume_needs_reserved_space(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("old", "new")
    cluster.write_volume("old", os.urandom(16 * MIB))
    wait_for_used_size(cluster, "old", 16 * MIB)
    cluster.run_cli("snapshot", "create", "pair", "old", "new")
    cluster.run_cli("volume", "delete", "old")
    cluster.run_cli("volume", "limit", "new", "--reserve", "505MiB")
    for command in ["volume undelete old", "snapshot lock pair --for 1h"]:
        assert "reserved for volume new" in cluster.get_cli_error(*command.split())
    cluster.run_cli("volume", "limit", "new", "--reserve", "490MiB")
    cluster.run_cli("volume", "undelete", "old")
