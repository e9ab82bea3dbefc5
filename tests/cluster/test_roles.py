"""Narrow roles, tokens that expire, and locked snapshots."""

import json
import os

import pytest

from admin_requests import send_request
from harness import wait_until
from recovery import replace_nodes, run_restore, wait_until_restorable
from test_audit import create_token, list_changing_operations

GRANT_OPERATIONS = {("POST", "/v1/hosts/absent/grant"), ("POST", "/v1/hosts/absent/revoke")}


@pytest.mark.parametrize("role, expected_operations", [
    ("snapshots", GRANT_OPERATIONS | {("POST", "/v1/snapshots"), ("DELETE", "/v1/snapshots/absent"),
                                      ("POST", "/v1/snapshot-deletions")}),
    ("fencing", GRANT_OPERATIONS | {("POST", "/v1/nbd-sessions/clear")}),
])
def test_role_permits_only_its_operations(shared_cluster, role, expected_operations):
    token = create_token(shared_cluster, role, "--role", role)
    permitted_operations = {operation for operation in list_changing_operations(shared_cluster)
                            if send_request(shared_cluster, *operation, {}, token=token)[0] != 403}
    assert permitted_operations == expected_operations | {("POST", "/v1/requests/expire")}


def test_backup_and_fencing_tokens_grant_only_their_kind_of_export(shared_cluster):
    shared_cluster.create_volumes("ledger")
    shared_cluster.run_cli("host", "add", "db", "--address", "192.0.2.1")
    backup = create_token(shared_cluster, "backup", "--role", "snapshots")
    failover = create_token(shared_cluster, "failover", "--role", "fencing")
    for token, command, is_permitted in [
        (backup, "snapshot create monday ledger", True),
        (backup, "snapshot create tuesday ledger --lock 1d", False),
        (backup, "host grant db ledger@monday", True),
        (backup, "host grant db ledger@monday ledger", False),
        (failover, "host grant db ledger", True),
        (failover, "host revoke db ledger@monday", False),
        (backup, "host revoke db ledger", False),
        (failover, "host revoke db ledger", True),
        (backup, "snapshot delete monday", True),
    ]:
        result = shared_cluster.run_cli(*command.split(), env=os.environ | {"VDARRAY_TOKEN": token}, check=is_permitted)
        assert is_permitted or "may only" in result.stderr, command
    for token, expected_status in [(backup, 403), (failover, 200)]:
        body = {"wwids": [shared_cluster.list_volumes()["ledger"]["wwid"]]}
        assert send_request(shared_cluster, "POST", "/v1/hosts/db/revoke", body, token=token)[0] == expected_status


def test_token_expires_together_with_those_that_it_created(shared_cluster):
    token = create_token(shared_cluster, "contractor", "--role", "administrator", "--expires-in", "1h")
    derived = json.loads(send_request(shared_cluster, "POST", "/v1/tokens", {"name": "derived"}, token=token)[1])
    expiry_times = {entry["name"]: entry["expiry_time"] for entry in shared_cluster.run_json("token", "list")}
    assert derived["expiry_time"] and derived["expiry_time"] == expiry_times["contractor"]
    token = create_token(shared_cluster, "brief", "--expires-in", "1s")
    wait_until(lambda: send_request(shared_cluster, "GET", "/v1/status", token=token)[0] == 401, "it has expired")
    assert "token brief expired at" in send_request(shared_cluster, "GET", "/v1/status", token=token)[1]


def test_locked_snapshot_and_its_volume_cannot_be_deleted_before_the_lock_ends(shared_cluster):
    shared_cluster.create_volumes("evidence", "scratch")
    (part,) = shared_cluster.run_json("snapshot", "create", "audit", "evidence", "--lock", "1h")
    for command in ["snapshot delete audit --force", "snapshot delete evidence@audit", "volume delete evidence",
                    "volume delete evidence --force --purge", "snapshot lock audit --for 1s"]:
        assert f"locked until {part['lock_end_time']}" in shared_cluster.get_cli_error(*command.split())
    assert "evidence cannot be deleted" in shared_cluster.get_cli_error("volume", "delete", "evidence")
    assert shared_cluster.run_json("snapshot", "lock", "audit", "--for", "2h")["lock_end_time"] > part["lock_end_time"]
    shared_cluster.run_cli("snapshot", "create", "brief", "scratch", "--lock", "1s")
    wait_until(lambda: shared_cluster.run_cli("snapshot", "delete", "brief", check=False).returncode == 0,
               "the lock has ended")


def test_lock_of_one_part_needs_force_to_cover_the_other_volumes(shared_cluster):
    shared_cluster.create_volumes("named", "unnamed")
    shared_cluster.run_cli("snapshot", "create", "both", "named", "unnamed")
    command = ["snapshot", "lock", "named@both", "--for", "1h"]
    assert "snapshot of 2 volumes" in shared_cluster.get_cli_error(*command)
    assert not shared_cluster.run_json("snapshot", "list", "unnamed")[0]["lock_end_time"]
    shared_cluster.run_cli(*command, "--force")
    assert shared_cluster.run_json("snapshot", "list", "unnamed")[0]["lock_end_time"]

    shared_cluster.run_cli("snapshot", "create", "single", "named")
    assert "locked until" in shared_cluster.get_cli_error("snapshot", "delete", "named@single", "unnamed@both")
    shared_cluster.run_cli("snapshot", "lock", "named@single", "--for", "1h")


def test_lock_prevents_the_purge_of_a_deleted_volume(shared_cluster):
    shared_cluster.create_volumes("remaining", "removed")
    shared_cluster.run_cli("snapshot", "create", "pair", "remaining", "removed")
    shared_cluster.run_cli("volume", "delete", "removed")
    assert "snapshot of 2 volumes" in shared_cluster.get_cli_error("snapshot", "lock", "remaining@pair", "--for", "1h")
    shared_cluster.run_cli("snapshot", "lock", "pair", "--for", "1h")
    assert "locked until" in shared_cluster.get_cli_error("volume", "purge", "removed")


def test_restore_of_a_hold_omits_revoked_tokens_and_names_the_others(cluster):
    tokens = {name: create_token(cluster, name) for name in ("kept", "replaced", "revoked")}
    cluster.run_cli("array", "hold", "nightly")
    for name in ("replaced", "revoked"):
        cluster.run_cli("token", "revoke", name)
    create_token(cluster, "replaced")
    wait_until_restorable(cluster)
    assert run_restore(replace_nodes(cluster), "--hold", "nightly")["tokens"] == ["kept"]
    cluster.start()
    assert [send_request(cluster, "GET", "/v1/status", token=token)[0] for token in tokens.values()] == [200, 401, 401]
