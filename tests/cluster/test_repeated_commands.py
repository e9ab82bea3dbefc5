"""Repeated and conflicting commands, error codes, labels, and the objects of the API by name."""

import json
import os

import pytest

from admin_requests import fetch_json, send_request
from harness import KIB, MIB

ALREADY_APPLIED_STATUS = 3
NQN = "nqn.2014-08.org.example:repeated"


def get_error(cluster, command):
    """Returns the exit status and the error code of a command that fails."""
    result = cluster.run_cli(*command.split(), "--json", check=False)
    assert result.stdout == ""
    error = json.loads(result.stderr)
    assert error["error"]
    return result.returncode, error["code"]


def test_a_repetition_has_its_own_exit_status_and_a_conflict_fails(shared_cluster):
    steps = [
        ("volume create a b --size 1GB --group db --label tier=gold",
         ["volume create a b --size 2GB --group db", "volume create a --size 1GB",
          "volume create a new --size 1GB --group db", "volume create a --size 1GB --group db --label tier=low"]),
        (f"host add h --nqn {NQN} --address 2001:DB8::1", [f"host add h --nqn {NQN}", f"host add other --nqn {NQN}"]),
        ("snapshot create s a b", ["snapshot create s a b --lock 1h"]),
        ("volume clone a@s c", ["volume clone b@s c", "volume create c --size 1GB"]),
        ("volume clone --group db s copy", ["volume clone --group db s db"]),
        ("volume rename c d", ["volume rename mistyped d"]),
        ("volume delete d", []),
        ("volume undelete d --as e", ["volume undelete mistyped --as e", "volume purge e"]),
        ("volume delete e --purge", []),
        ("snapshot delete a@s", ["snapshot delete a@s b@s"]),
        ("token create t", ["token create t --role fencing", "token create t --expires-in 1d"]),
        ("token revoke t", []),
        ("array hold kept", []),
        ("array release kept", []),
        ("host remove h", []),
    ]
    for command, conflicts in steps:
        shared_cluster.run_cli(*command.split())
        assert get_error(shared_cluster, command) == (ALREADY_APPLIED_STATUS, "already_applied"), command
        for conflict in conflicts:
            assert get_error(shared_cluster, conflict) in [(1, "already_exists"), (1, "not_found")], conflict
    assert shared_cluster.run_cli("cluster", "start-node", "drive-00", check=False).returncode == ALREADY_APPLIED_STATUS


def test_a_repeated_setting_succeeds(shared_cluster):
    shared_cluster.create_volumes("set", group="set")
    shared_cluster.run_cli("host", "add", "set", "--address", "192.0.2.9")
    for command in ["volume resize set --size 2GiB", "volume limit set --iops 5", "volume limit --group set --quota 1G",
                    "host grant set set", "host revoke set set", "host set set --multi-conn", "volume label set a=b",
                    "snapshot schedule set set --every 1d --keep 1", "array maintenance end", "array upgrade finalize",
                    "controller drain controller-0", "controller resume controller-0", "cluster up"]:
        for _ in range(2):
            shared_cluster.run_cli(*command.split())
    shared_cluster.run_cli("snapshot", "unschedule", "set")
    assert get_error(shared_cluster, "snapshot unschedule set") == (ALREADY_APPLIED_STATUS, "already_applied")


def test_a_repeated_purge_does_not_free_an_older_volume_of_that_name(shared_cluster):
    for _ in range(2):
        (volume,) = shared_cluster.create_volumes("twice")
        shared_cluster.run_cli("volume", "delete", "twice")
    assert get_error(shared_cluster, "volume purge twice") == (1, "failed_precondition")
    shared_cluster.run_cli("volume", "purge", "twice", "--id", volume["id"])
    assert get_error(shared_cluster, f"volume purge twice --id {volume['id']}")[1] == "already_applied"
    assert fetch_json(shared_cluster, "/v1/deleted-volumes/twice")["id"] == volume["id"] - 1


@pytest.mark.parametrize("command, expected_code", [
    ("volume show absent", "not_found"),
    ("volume create -- --size", "invalid_argument"),
    ("volume create a/b --size 1G", "invalid_argument"),
    ("volume create x --size big", "invalid_argument"),
    ("status --token-file /absent", "not_found"),
])
def test_an_error_is_json_with_a_code(shared_cluster, command, expected_code):
    exit_status, code = get_error(shared_cluster, command)
    assert code == expected_code and exit_status not in (0, ALREADY_APPLIED_STATUS)


def test_an_unknown_path_is_not_reported_as_an_absent_object(shared_cluster):
    assert json.loads(send_request(shared_cluster, "GET", "/v1/absent")[1])["code"] == "unimplemented"
    for kind in ["volumes", "hosts", "snapshots", "schedules", "holds", "tokens", "volume-groups", "deleted-volumes"]:
        http_status, text = send_request(shared_cluster, "GET", f"/v1/{kind}/absent")
        assert (http_status, json.loads(text)["code"]) == (404, "not_found")


def test_labels_select_objects_and_survive_a_restart(cluster):
    cluster.run_cli("volume", "create", "a", "b", "--size", "1G", "--label", "example.com/team=pay=ments")
    cluster.run_cli("host", "add", "h", "--nqn", NQN, "--label", "rack=1")
    cluster.run_cli("snapshot", "create", "s", "a", "--label", "kind=manual")
    cluster.run_cli("snapshot", "schedule", "daily", "b", "--every", "1d", "--keep", "1", "--label", "kind=daily")
    cluster.run_cli("volume", "clone", "a@s", "c", "--label", "tier=test")
    cluster.run_cli("volume", "label", "b", "example.com/team-", "tier=gold")
    cluster.run_cli("snapshot", "label", "a@s", "note=")
    assert "label key" in cluster.get_cli_error("volume", "label", "a", "a b=c")
    assert "limit is 32" in cluster.get_cli_error("host", "label", "h", *(f"k{index}=v" for index in range(32)))
    cluster.stop()
    cluster.start()
    assert {name: volume["labels"] for name, volume in cluster.list_volumes().items()} == {
        "a": {"example.com/team": "pay=ments"}, "b": {"tier": "gold"}, "c": {"tier": "test"}}
    assert [volume["name"] for volume in cluster.run_json("volume", "list", "--label", "tier=gold")] == ["b"]
    assert [volume["name"] for volume in fetch_json(cluster, "/v1/volumes?label=tier%3Dtest")] == ["c"]
    assert fetch_json(cluster, "/v1/hosts?label=rack%3D1")[0]["labels"] == {"rack": "1"}
    assert fetch_json(cluster, "/v1/snapshots/a@s")[0]["labels"] == {"kind": "manual", "note": ""}
    assert fetch_json(cluster, "/v1/schedules/daily")["labels"] == {"kind": "daily"}
    volume = fetch_json(cluster, "/v1/volumes/a")
    assert volume["wwid"] == f"eui.{cluster.get_status()['array_id']}{volume['id']:016x}"


def test_a_volume_is_blank_only_without_data_of_its_own_or_of_its_snapshot(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "1h"})

    def list_blank_volumes(node):
        names = cluster.list_volumes()
        return {name for name in names if fetch_json(cluster, f"/v1/volumes/{name}/contents", node=node)["is_blank"]}

    cluster.create_volumes("empty", "written", "discarded", size="64TiB", group="db")
    cluster.run_cli("snapshot", "create", "early", "written")
    cluster.write_volume("written", os.urandom(512), offset=2**46 - 512)
    cluster.write_volume("discarded", os.urandom(4 * KIB))
    with cluster.open_volume("discarded") as handle:
        handle.trim(MIB, 0)
    cluster.run_cli("snapshot", "create", "late", "written")
    for name in ["early", "late"]:
        cluster.run_cli("volume", "clone", f"written@{name}", name)
    expected_names = {"empty", "discarded", "early"}
    assert list_blank_volumes("controller-0") == list_blank_volumes("controller-1") == expected_names
    cluster.kill_nodes("controller-0")
    cluster.wait_for_health("degraded")
    assert list_blank_volumes("controller-1") == expected_names
    cluster.run_cli("array", "hold", "flushed")
    assert list_blank_volumes("controller-1") == expected_names
