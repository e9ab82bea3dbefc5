"""The volume and host commands."""

import collections
import os
import time

import nbd
import pytest

from harness import GIB, KIB

HOST_NQN = "nqn.2014-08.org.example:database"


def test_creates_400_volumes_spread_over_all_shards(cluster):
    cluster.create_volumes(*(f"vol{index:03}" for index in range(400)), size="300GB")
    volumes = cluster.run_json("volume", "list")
    assert [(volume["name"], volume["size_bytes"]) for volume in volumes] == [
        (f"vol{index:03}", 300_000_000_000) for index in range(400)
    ]
    assert set(collections.Counter(volume["shard"] for volume in volumes).values()) == {50}
    assert collections.Counter(volume["owner"] for volume in volumes) == {"controller-0": 200, "controller-1": 200}
    assert cluster.get_status()["capacity"]["provisioned_bytes"] == 120 * 10**12
    assert "vol399  300GB" in cluster.run_cli("volume", "list").stdout


def test_a_volume_group_shares_a_shard(shared_cluster):
    volumes = shared_cluster.create_volumes("db-data", "db-wal", group="db")
    volumes += shared_cluster.create_volumes("db-index", group="db")
    assert len({volume["shard"] for volume in volumes}) == 1


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["create", "first", "<b>x</b>", "--size", "1G"], '"<b>x</b>" is not valid'),
        (["create", "first", "line\nbreak", "--size", "1G"], r'"line\nbreak" is not valid'),
        (["create", "first", "first", "--size", "1G"], "already exists"),
        (["create", "first", "--size", "1,5G"], '"1,5G" is not a valid size'),
        (["create", "first", "--size", "300"], "with its unit"),
        (["create", "first", "--size", "5000", "GB"], "--size 5000GB without a space"),
        (["resize", "absent", "--size", "1G"], '"absent" does not exist'),
        (["delete", "a/b"], '"a/b" is not valid'),
    ],
)
def test_an_invalid_request_is_explained_and_changes_nothing(shared_cluster, arguments, expected_text):
    names = list(shared_cluster.list_volumes())
    assert expected_text in shared_cluster.get_cli_error("volume", *arguments)
    assert list(shared_cluster.list_volumes()) == names


def test_resize_grows_an_attached_volume(shared_cluster):
    data = os.urandom(4 * KIB)
    shared_cluster.create_volumes("growing", size="1g")
    with shared_cluster.open_volume("growing") as handle:
        shared_cluster.run_cli("volume", "resize", "growing", "--size", "1.5tib")
        handle.pwrite(data, 0)
    with shared_cluster.open_volume("growing", controller=1) as handle:
        assert handle.get_size() == 1536 * GIB
        handle.pwrite(data, 1535 * GIB)
        assert handle.pread(4 * KIB, 0) == handle.pread(4 * KIB, 1535 * GIB) == data
    assert "cannot shrink" in shared_cluster.get_cli_error("volume", "resize", "growing", "--size", "1G")


@pytest.mark.parametrize("controller", [0, 1])
def test_delete_needs_force_while_attached_and_a_new_volume_is_empty(shared_cluster, controller):
    name = f"deleted-{controller}"
    shared_cluster.create_volumes(name)
    with shared_cluster.open_volume(name, controller) as handle:
        handle.pwrite(os.urandom(4 * KIB), 0)
        assert "is attached" in shared_cluster.get_cli_error("volume", "delete", name)
        shared_cluster.run_cli("volume", "delete", name, "--force")
        assert name not in shared_cluster.list_volumes()
        shared_cluster.create_volumes(name)
        shared_cluster.run_cli("host", "clear-sessions", "127.0.0.1", name)
    assert shared_cluster.read_volume(name, 4 * KIB, controller=controller) == bytes(4 * KIB)
    shared_cluster.run_cli("volume", "delete", name)


def test_undelete_restores_any_volume_that_had_the_name_until_it_is_purged(shared_cluster):
    contents = {}
    for _ in range(3):
        (volume,) = shared_cluster.create_volumes("mistyped")
        contents[volume["id"]] = os.urandom(4 * KIB)
        shared_cluster.write_volume("mistyped", contents[volume["id"]])
        assert "vdarray volume undelete mistyped" in shared_cluster.run_cli("volume", "delete", "mistyped").stdout
    assert "volume purge" in shared_cluster.get_cli_error("volume", "delete", "mistyped", "--purge")
    assert shared_cluster.run_cli("volume", "list", "--deleted").stdout.count("mistyped") == 3
    first_id, _, last_id = contents
    shared_cluster.run_cli("volume", "undelete", "mistyped")
    assert "--as" in shared_cluster.get_cli_error("volume", "undelete", "mistyped")
    shared_cluster.run_cli("volume", "undelete", "mistyped", "--id", first_id, "--as", "oldest")
    shared_cluster.run_cli("volume", "purge", "mistyped")
    assert "was purged" in shared_cluster.get_cli_error("volume", "undelete", "mistyped", "--as", "purged")
    assert shared_cluster.read_volume("mistyped", 4 * KIB, controller=1) == contents[last_id]
    assert shared_cluster.read_volume("oldest", 4 * KIB) == contents[first_id]


def test_rename_keeps_connections_and_a_reconnecting_client_is_refused_the_new_volume(shared_cluster):
    data = os.urandom(4 * KIB)
    shared_cluster.create_volumes("reused")
    with shared_cluster.open_volume("reused%3Fclient=db&generation=1") as handle:
        shared_cluster.run_cli("volume", "rename", "reused", "renamed")
        (successor,) = shared_cluster.create_volumes("reused")
        handle.pwrite(data, 0)
        for export_name in ("reused", "reused%3Fclient=db&generation=2"):
            with pytest.raises(nbd.Error, match="policy"):
                shared_cluster.read_volume(export_name, 4 * KIB, controller=1)
    assert shared_cluster.read_volume("renamed", 4 * KIB) == data
    assert not any(shared_cluster.read_volume(f"reused%3Fclient=db&generation=2&id={successor['id']}", 4 * KIB))


@pytest.mark.parametrize("option, limit, write_size", [("--iops", "50", 4 * KIB), ("--bandwidth", "5MiB", 100 * KIB)])
def test_a_limit_delays_requests(shared_cluster, option, limit, write_size):
    name = f"limited{option}"
    shared_cluster.create_volumes(name)
    shared_cluster.run_cli("volume", "limit", name, option, limit)
    with shared_cluster.open_volume(name) as handle:
        start_time = time.monotonic()
        for _ in range(100):
            handle.pwrite(bytes(write_size), 0)
        assert time.monotonic() - start_time > 1.5
    assert shared_cluster.run_json("volume", "limit", name, option, "0")[f"{option[2:]}_limit"] == 0


def test_grants_are_listed_and_reach_the_connect_commands(shared_cluster):
    shared_cluster.create_volumes("granted", "revoked")
    shared_cluster.run_cli("host", "add", "database", "--nqn", HOST_NQN, "--address", "192.0.2.5")
    shared_cluster.run_cli("host", "grant", "database", "granted", "revoked")
    shared_cluster.run_cli("host", "revoke", "database", "revoked")
    assert '"absent" does not exist' in shared_cluster.get_cli_error("host", "grant", "database", "revoked", "absent")
    [host] = shared_cluster.run_json("host", "list")
    assert (host["nqn"], host["addresses"], host["volumes"]) == (HOST_NQN, ["192.0.2.5"], ["granted"])

    lines = shared_cluster.run_cli("host", "connect-command", "database").stdout.splitlines()
    assert len(lines) == 2
    for controller, line in enumerate(lines):
        assert f"--trsvcid={shared_cluster.get_node(controller)['nvme_port']}" in line and HOST_NQN in line
    shared_cluster.run_cli("host", "remove", "database")
    assert shared_cluster.run_json("host", "list") == []
