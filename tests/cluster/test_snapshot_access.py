"""Changes of snapshots and deleted volumes are fenced like those of volumes and hosts."""

import pytest

from admin_requests import send_request
from harness import DRIVES


def test_grant_of_a_deleted_volume_is_listed_and_can_be_revoked(shared_cluster):
    shared_cluster.create_volumes("cards")
    shared_cluster.run_cli("host", "add", "old", "--address", "192.0.2.1")
    shared_cluster.run_cli("host", "grant", "old", "cards")
    shared_cluster.run_cli("volume", "delete", "cards")
    assert "cards (deleted)" in shared_cluster.run_cli("host", "list").stdout
    assert shared_cluster.run_json("host", "revoke", "old", "cards")["deleted_volumes"] == []
    shared_cluster.run_cli("volume", "undelete", "cards")
    assert shared_cluster.run_json("host", "list")[0]["volumes"] == []


def test_every_delayed_change_is_refused_after_a_conflicting_one(cluster):
    headers = {"Base-Catalog-Version": str(cluster.get_status()["catalog_version"])}
    cluster.create_volumes("data", group="bank")
    cluster.create_volumes("deleted")
    for command in ["volume delete deleted", "snapshot create monday data", "token create script",
                    "snapshot schedule daily data --every 1d --keep 1", "volume limit --group bank --quota 1G"]:
        cluster.run_cli(*command.split())
    schedule = {"name": "daily", "volumes": ["data"], "interval_seconds": 1, "keep_count": 1, "may_replace": True}
    for method, path, body in [
        ("POST", "/v1/rollbacks", {"snapshots": ["data@monday"]}),
        ("POST", "/v1/clones", {"snapshot": "data@monday", "name": "copy"}),
        ("POST", "/v1/volume-groups/bank/rollback", {"snapshot": "monday"}),
        ("POST", "/v1/volume-groups/bank/clone", {"snapshot": "monday", "name": "copy"}),
        ("PATCH", "/v1/volume-groups/bank", {"quota_bytes": 0}),
        ("PATCH", "/v1/volumes/data", {"name": "renamed"}),
        ("DELETE", "/v1/volumes/data?purge=true", None),
        ("POST", "/v1/deleted-volumes/deleted/undelete", {}),
        ("DELETE", "/v1/deleted-volumes/deleted", None),
        ("POST", "/v1/snapshots", {"name": "tuesday", "volumes": ["data"]}),
        ("DELETE", "/v1/snapshots/monday", None),
        ("POST", "/v1/snapshot-deletions", {"snapshots": ["data@monday"]}),
        ("POST", "/v1/snapshots/monday/lock", {"lock_seconds": 1}),
        ("POST", "/v1/schedules", schedule),
        ("DELETE", "/v1/schedules/daily", None),
        ("POST", "/v1/tokens", {"name": "script"}),
        ("DELETE", "/v1/tokens/script", None),
    ]:
        assert send_request(cluster, method, path, body, extra_headers=headers)[0] == 412, (method, path)


@pytest.mark.parametrize("command", ["host revoke db offline@monday", "snapshot delete monday",
                                     "volume delete offline --purge"])
def test_end_of_a_snapshot_grant_waits_for_its_shard(cluster, command):
    cluster.create_volumes("online", "offline")
    assert cluster.get_status()["shards"][cluster.list_volumes()["offline"]["shard"]]["log_drive_group"] == 1
    cluster.run_cli("snapshot", "create", "monday", "offline")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.1")
    cluster.run_cli("host", "grant", "db", "offline@monday")
    cluster.pause_nodes(*DRIVES[7:11])
    for arguments in (command.split(), command.split(), ["host", "remove", "db"]):
        assert "has not confirmed that it is in force" in cluster.get_cli_error(*arguments)
    cluster.resume_nodes(*DRIVES[7:11])
    cluster.wait_until_healthy()
    cluster.run_cli("host", "remove", "db")
