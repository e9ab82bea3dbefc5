"""Named tokens, their roles, and the audit log."""

import json
import os
import re

import yaml

from admin_requests import fetch_json, send_request
from harness import CONTROLLERS, MIB, OBJECT_STORE, wait_until
from nvme_host import HOST_NQN, create_association


def create_token(cluster, name, *options):
    return cluster.run_cli("token", "create", name, *options).stdout.strip()


def list_requests(cluster, *options):
    """Returns (user, address, description, result) of each request in the log."""
    events = cluster.run_json("events", "--all", "--kind", "change,refusal", *options)
    return [(event["user"], event["address"], event["description"], event["result"]) for event in events]


def list_changing_operations(cluster):
    paths = yaml.safe_load(send_request(cluster, "GET", "/v1/openapi.yaml")[1])["paths"]
    return [(method.upper(), path.format(name="absent"))
            for path, methods in paths.items() for method in methods if method not in ("get", "parameters")]


def test_read_only_token_reads_everything_and_changes_nothing(shared_cluster):
    token = create_token(shared_cluster, "auditor")
    environment = os.environ | {"VDARRAY_TOKEN": token}
    for command in (["status"], ["volume", "list"], ["events"], ["token", "list"]):
        shared_cluster.run_cli(*command, env=environment)
    result = shared_cluster.run_cli("volume", "create", "forbidden", "--size", "1G", env=environment, check=False)
    assert result.returncode == 1 and "token auditor is read-only" in result.stderr
    for method, path in list_changing_operations(shared_cluster):
        assert send_request(shared_cluster, method, path, {}, "controller-1", token)[0] == 403, (method, path)
    assert send_request(shared_cluster, "GET", "/metrics", node="drive-00", token=token)[0] == 200
    assert send_request(shared_cluster, "POST", "/v1/node/load-secret", {}, "drive-00", token)[0] == 401
    assert "from 127.0.0.1: POST /v1/node/load-secret: refused" in "".join(
        fetch_json(shared_cluster, "/v1/log", node="drive-00"))
    assert "forbidden" not in shared_cluster.list_volumes()

    user, address, description, result = list_requests(shared_cluster, "--user", "auditor")[0]
    assert (user, address, result) == ("auditor", "127.0.0.1", "refused: token auditor is read-only")
    assert description.startswith("POST /v1/volumes ") and "forbidden" in description


def test_revoked_token_is_refused_by_both_controllers_at_once(shared_cluster):
    for revoking_node in CONTROLLERS:
        token = create_token(shared_cluster, "temporary", "--role", "administrator")
        for node in CONTROLLERS:
            fetch_json(shared_cluster, "/v1/status", node=node, token=token)
        assert send_request(shared_cluster, "DELETE", "/v1/tokens/temporary", node=revoking_node)[0] == 200
        for node in CONTROLLERS:
            assert send_request(shared_cluster, "GET", "/v1/status", node=node, token=token)[0] == 401


def test_token_and_event_commands_name_the_cause_of_an_error(shared_cluster):
    for arguments, expected_text in [
        (["token", "create", "admin"], "token admin exists"),
        (["token", "create", "a b"], "is not valid"),
        (["token", "create", "a", "--role", "root"], "use read-only or administrator"),
        (["token", "revoke", "admin"], "replace admin.token_file"),
        (["token", "revoke", "absent"], "does not exist"),
        (["events", "--kind", "other"], "takeover"),
        (["events", "--since", "yesterday"], "--since"),
    ]:
        assert expected_text in shared_cluster.get_cli_error(*arguments)
    for path in ("/v1/events?count=-1", "/v1/events?since=1", "/v1/events?kind=other", "/v1/history?seconds=86401"):
        assert send_request(shared_cluster, "GET", path)[0] == 400


def test_log_has_no_secret_and_no_forged_line(shared_cluster):
    token = create_token(shared_cluster, "careless", "--role", "administrator")
    assert send_request(shared_cluster, "GET", f"/v1/status?token={token}", token="")[0] == 401
    assert send_request(shared_cluster, "POST", "/v1/hosts", {"api_key": token}, token=token)[0] == 400
    assert send_request(shared_cluster, "POST", "/v1/hosts", f'{{"secret": "{token}'.encode(), token=token)[0] == 400
    assert send_request(shared_cluster, "DELETE", "/v1/absent%0Aforged%1B", token=token)[0] == 404
    text = shared_cluster.run_cli("events").stdout + shared_cluster.run_cli("token", "list").stdout
    assert "DELETE /v1/absent\\x0aforged\\x1b" in text and re.search(r"careless +administrator +\S+Z +admin +-\n", text)
    assert token not in text + shared_cluster.read_log("controller-0") + shared_cluster.read_log("controller-1")


def test_flood_of_refusals_is_counted_in_few_events(cluster):
    token = create_token(cluster, "script")
    cluster.create_volumes("before")
    request_count = 300
    for index in range(request_count):
        send_request(cluster, "DELETE", f"/v1/volumes/a{index}", token="wrong", source=f"127.0.0.{2 + index % 100}")
        send_request(cluster, "DELETE", f"/v1/volumes/b{index}")
    assert send_request(cluster, "DELETE", "/v1/volumes/before", token=token)[0] == 403

    def get_stored_refusals():
        events = fetch_json(cluster, "/v1/events?kind=refusal&count=1000", node="controller-1")["events"]
        return events if sum(event["count"] for event in events) == 2 * request_count + 1 else None

    assert len(wait_until(get_stored_refusals, "every refusal is counted", interval=0.2)) < 70
    requests = list_requests(cluster)
    assert len(requests) < 70 and "before" in requests[1][2]
    assert requests[-1][:3] == ("script", "127.0.0.1", "DELETE /v1/volumes/before")
    assert cluster.read_log("controller-0").count("admin API") < 70


def test_attachments_and_scheduled_deletions_are_recorded(shared_cluster):
    def read_events(kind):
        return shared_cluster.run_cli("events", "--kind", kind).stdout

    shared_cluster.create_volumes("cards")
    shared_cluster.run_cli("snapshot", "create", "monday", "cards")
    for _ in range(3):
        shared_cluster.read_volume("cards@monday", 4096)
    with create_association(shared_cluster, "controller-0"):
        pass
    text = f"{HOST_NQN} at 127.0.0.1 has connected over NVMe/TCP"
    wait_until(lambda: text in read_events("attachment"), "the association is recorded")
    assert read_events("attachment").count("127.0.0.1 has opened over NBD: cards@monday") == 1
    shared_cluster.run_cli("snapshot", "schedule", "frequent", "cards", "--every", "1s", "--keep", "1")
    wait_until(lambda: "deleted these snapshots: frequent-2" in read_events("expiry"), "an expiry is recorded")
    shared_cluster.run_cli("snapshot", "unschedule", "frequent")


def create_long_named_volumes(cluster, index):
    """Makes a change whose event takes 6 KiB."""
    body = {"names": [f"batch-{index}-{number}".ljust(60, "x") for number in range(100)], "size_bytes": MIB}
    return send_request(cluster, "POST", "/v1/volumes", body, CONTROLLERS[index % 2])


def test_log_and_tokens_survive_both_controllers_during_a_bucket_outage(cluster):
    token = create_token(cluster, "alice", "--role", "administrator")
    cluster.create_volumes("ledger", "other")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.1")
    cluster.run_cli("host", "grant", "db", "ledger")
    cluster.kill_nodes(OBJECT_STORE)
    assert send_request(cluster, "DELETE", "/v1/volumes/ledger", None, "controller-1", token, "127.0.0.7")[0] == 200
    cluster.kill_nodes(*CONTROLLERS)
    for name in CONTROLLERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: all(node["state"] == "up" for node in status["controllers"]), "both serve")
    deletion = ("alice", "127.0.0.7", "DELETE /v1/volumes/ledger", "ok")
    assert list_requests(cluster)[-1] == deletion
    fetch_json(cluster, "/v1/tokens", token=token)

    # A change is refused, rather than made without a record.
    change_count = 0
    while (reply := create_long_named_volumes(cluster, change_count))[0] == 200:
        change_count += 1
    assert reply[0] == 503 and "nothing was changed: the audit log is full" in json.loads(reply[1])["error"]
    assert len(cluster.list_volumes()) - 1 == 100 * change_count > 1000
    while send_request(cluster, "PATCH", "/v1/volumes/other", {"iops_limit": 0})[0] == 200:
        pass
    cluster.run_cli("volume", "undelete", "ledger")
    assert cluster.run_json("host", "revoke", "db", "ledger")["volumes"] == []
    cluster.run_cli("host", "add", "standby", "--address", "192.0.2.2")
    assert cluster.run_json("host", "grant", "standby", "ledger")["volumes"] == ["ledger"]
    cluster.run_cli("token", "revoke", "alice")

    cluster.start_node(OBJECT_STORE)
    wait_until(lambda: create_long_named_volumes(cluster, change_count)[0] == 200, "changes are accepted")
    cluster.stop()
    cluster.start()
    changes = [request for request in list_requests(cluster) if request[3] == "ok"]
    assert changes[4] == deletion
    batch_numbers = [int(match[1]) for change in changes if (match := re.search(r"batch-(\d+)", change[2]))]
    assert batch_numbers == list(range(change_count + 1))
    assert changes[-2][2] == "DELETE /v1/tokens/alice"
    assert changes[-3][2].startswith("POST /v1/hosts/standby/grant")
