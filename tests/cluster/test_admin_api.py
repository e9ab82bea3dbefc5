"""The REST API, its security, the metrics and the support bundle."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import socket
import tarfile
import threading
import time
from pathlib import Path

import jsonschema
import nbd
import pytest
import yaml

from admin_requests import send_request
from checked_load import wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, MIB, REPOSITORY, run_command, run_vdarray, wait_until
from nvme_host import HOST_NQN, Association, get_subsystem_nqn
from recovery import set_config_values

UNCONDITIONAL_CHANGES = {"createVolumes", "createSnapshot", "createToken", "cloneSnapshot", "cloneVolumeGroup",
                         "addHost", "addHold", "startVerification", "loadSecret", "retireSecrets", "expireRequests"}
REQUEST_BODIES = {
    "createVolumes": {"names": ["example"], "size_bytes": MIB, "group": "example"},
    "deleteSnapshots": {"snapshots": ["example@listed"]},
    "lockSnapshot": {"lock_seconds": 3600},
    "changeVolumeGroup": {"quota_bytes": MIB},
    "cloneVolumeGroup": {"snapshot": "example", "name": "clones"},
    "rollBackVolumeGroup": {"snapshot": "example"},
    "addHost": {"name": "example", "nqn": "nqn.2014-08.org.example:host"},
    "createSnapshot": {"name": "example", "volumes": ["example"]},
    "addSchedule": {"name": "example", "has_all_volumes": True, "interval_seconds": 3600, "keep_count": 1},
    "cloneSnapshot": {"snapshot": "example@example", "name": "clone"},
    "rollBackVolumes": {"snapshots": ["example@example"]},
    "undeleteVolume": {"name": "undeleted"},
    "addHold": {"name": "example"},
    "retireSecrets": {"secret_id": "unknown"},
    "createToken": {"name": "example"},
    "expandArray": {"drives": [{"name": name, "host": "127.0.0.1"} for name in DRIVES]},
    "startMaintenance": {"duration_seconds": 60},
    "changeVolume": {"iops_limit": 10},
    "applyState": {"volumes": [{"name": "applied", "size_bytes": MIB}]},
    "changeHost": {"multi_conn": True},
    "clearNbdSessions": {"client": "example"},
    "grantVolumes": {"volumes": ["example"]},
    "revokeVolumes": {"volumes": ["example"]},
}


def list_operations(document):
    return [
        (method.upper(), path.format(name="example"), operation)
        for path, methods in document["paths"].items()
        for method, operation in methods.items()
        if method != "parameters" and path.startswith("/v1/")
    ]


def get_request_body(operation):
    return REQUEST_BODIES.get(operation["operationId"], {}) if "requestBody" in operation else None


def make_strict(schema):
    """Returns a copy of schema in which every object has exactly its documented properties."""
    if not isinstance(schema, dict):
        return schema
    strict = {key: make_strict(value) for key, value in schema.items()}
    if "properties" in schema:
        strict.update(required=list(schema["properties"]), additionalProperties=False)
    return strict


def list_header_names(document, operation):
    shared_parameters = document["components"]["parameters"]
    parameters = [shared_parameters[entry["$ref"].rpartition("/")[2]] if "$ref" in entry else entry
                  for entry in operation.get("parameters", [])]
    return [parameter["name"] for parameter in parameters if parameter["in"] == "header"]


@pytest.mark.parametrize("accepted_encodings, expected_encoding", [("gzip, br", "gzip"), ("br", None)])
def test_replies_are_not_compressed_with_brotli(shared_cluster, accepted_encodings, expected_encoding):
    port = shared_cluster.get_node(0)["admin_port"]
    headers = shared_cluster.make_api_headers("controller-0") | {"Accept-Encoding": accepted_encodings}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 30)) as connection:
        connection.request("GET", "/v1/status", headers=headers)
        response = connection.getresponse()
        assert (response.status, response.getheader("Content-Encoding")) == (200, expected_encoding)


def test_a_base_version_above_the_current_one_is_refused(shared_cluster):
    shared_cluster.create_volumes("kept")
    headers = {"Base-Catalog-Version": 2**63}
    assert send_request(shared_cluster, "DELETE", "/v1/volumes/kept", extra_headers=headers)[0] == 412
    shared_cluster.run_cli("volume", "delete", "kept")


@pytest.mark.parametrize("node", CONTROLLERS)
def test_every_operation_matches_the_openapi_description(cluster, node):
    document = yaml.safe_load(send_request(cluster, "GET", "/v1/openapi.yaml", node=node)[1])
    operations = list_operations(document)
    for _ in ["undeleteVolume", "purgeVolume"]:
        cluster.create_volumes("example")
        cluster.run_cli("volume", "delete", "example")
    # Creation first and deletion last, so that the other operations find the volume and the host.
    operations.sort(key=lambda entry: entry[2]["operationId"] == "deleteVolume")
    operations.sort(key=lambda entry: (entry[0] == "DELETE", entry[2]["operationId"][:3] not in ("cre", "add")))
    for method, path, operation in operations:
        body = get_request_body(operation)
        assert send_request(cluster, method, path, node=node, token="wrong", body=body)[0] == 401
        if operation["operationId"] == "deleteSnapshots":
            cluster.run_cli("snapshot", "create", "listed", "example")
        if operation["operationId"] == "lockSnapshot":
            cluster.create_volumes("locked")
            cluster.run_cli("snapshot", "create", "locked", "locked")
            path = path.replace("example", "locked")
        if operation["operationId"] == "removeHostSecret":
            body = {"id": cluster.run_json("host", "add-secret", "example")["id"]}
        if operation["operationId"] == "getVerification":
            verification = json.loads(send_request(cluster, "POST", "/v1/verifications", {}, node)[1])
            path = path.replace("example", verification["id"])
        headers = {name: cluster.make_api_headers(node)[name] for name in list_header_names(document, operation)}
        assert headers or method == "GET" or operation["operationId"] in UNCONDITIONAL_CHANGES
        for name in headers:
            other_headers = {key: value for key, value in headers.items() if key != name}
            http_status, text = send_request(cluster, method, path, body, node, extra_headers=other_headers)
            assert http_status == 428 and name in text, (method, path, text)
        http_status, text = send_request(cluster, method, path, body, node, extra_headers=headers)
        # test_runbooks.py, test_bucket_damage.py and test_encryption.py have the states in which these are accepted.
        if operation["operationId"] in ("forceTakeover", "adoptBucket", "rotateKey", "retireSecrets"):
            assert http_status == 409 and json.loads(text)["error"]
            continue
        assert http_status == 200, (method, path, text)
        schema = operation["responses"]["200"]["content"]["application/json"]["schema"]
        jsonschema.validate(json.loads(text), make_strict({**schema, "components": document["components"]}))


@pytest.mark.parametrize("state", ["starting", "deposed", "on_standby", "without_catalog"])
def test_no_operation_ends_a_controller_that_does_not_serve(cluster, state):
    document = yaml.safe_load(send_request(cluster, "GET", "/v1/openapi.yaml")[1])
    cluster.create_volumes("example", group="example")
    cluster.run_cli("snapshot", "create", "example", "example")
    node = CONTROLLERS[0]
    headers = cluster.make_api_headers(node)
    port = cluster.get_node(node)["admin_port"]
    nbd_uri = cluster.get_nbd_uri("example", node)
    nvme_port = cluster.get_node(node)["nvme_port"]
    subsystem_nqn = get_subsystem_nqn(cluster)
    operations_finished = threading.Event()

    def send_operation(entry):
        method, path, operation = entry
        body = get_request_body(operation)
        while True:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 120)) as connection:
                try:
                    connection.request(method, path, None if body is None else json.dumps(body), headers)
                    response = connection.getresponse()
                    return method, path, response.status, response.read()
                except ConnectionRefusedError:
                    assert time.monotonic() < deadline, f"{node} does not listen"
                    time.sleep(0.002)

    def connect_nbd():
        nbd.NBD().connect_uri(nbd_uri)

    def connect_nvme():
        Association(nvme_port, subsystem_nqn, HOST_NQN).close()

    def repeat_handshake(connect):
        while not operations_finished.is_set():
            # The controller may refuse or close the connection at any step.
            with contextlib.suppress(OSError, nbd.Error, AssertionError):
                connect()
            operations_finished.wait(0.02)

    if state == "deposed":
        cluster.pause_nodes(node)
        wait_until_sole_owner(cluster, CONTROLLERS[1])
    else:
        cluster.kill_nodes(*(CONTROLLERS if state == "without_catalog" else [node]))
    if state in ("on_standby", "without_catalog"):
        cluster.kill_nodes(*DRIVES[:7])
        # Each request waits for several failure timeouts.
        set_config_values(cluster, "array", {"failure_timeout": "300ms"})
    deadline = time.monotonic() + 120
    with concurrent.futures.ThreadPoolExecutor(10) as executor, contextlib.ExitStack() as stack:
        stack.callback(operations_finished.set)
        handshakes = [executor.submit(repeat_handshake, connect) for connect in (connect_nbd, connect_nvme)]
        replies = executor.map(send_operation, list_operations(document))
        cluster.resume_nodes(node) if state == "deposed" else cluster.start_node(node)
        assert [reply for reply in replies if reply[2] == 500] == []
    for handshake in handshakes:
        handshake.result()
    assert send_request(cluster, "GET", "/v1/status", node=node)[0] == 200
    cluster.check_no_node_crashed()


@pytest.mark.parametrize(
    "body, expected_status",
    [
        (b"{", 400),
        (b"[]", 400),
        (b"\xff", 400),
        (b'{"names": ' + b"[" * 100_000 + b"]" * 100_000 + b"}", 400),
        ({"names": "a", "size_bytes": MIB}, 400),
        ({"names": ["a"], "size_bytes": -MIB}, 400),
        ({"names": ["a"], "size_bytes": "1GiB"}, 400),
        ({"names": ["a"]}, 400),
        ({"names": ["a"], "size_bytes": MIB, "volume_group": "db"}, 400),
        ({str(index): 0 for index in range(80_000)}, 400),
        (b" " * 2 * MIB, 413),
    ],
    ids=lambda value: str(value)[:40],
)
def test_a_malformed_request_gets_an_error(shared_cluster, body, expected_status):
    http_status, text = send_request(shared_cluster, "POST", "/v1/volumes", body)
    assert http_status == expected_status and json.loads(text)["error"]


def test_an_endpoint_needs_the_token(shared_cluster):
    arguments = ["status", "--endpoint", shared_cluster.get_admin_url(1) + "/"]
    assert "--token-file" in run_vdarray(*arguments, check=False).stderr
    run_vdarray(*arguments, "--token-file", shared_cluster.directory / "admin.token")
    run_vdarray(*arguments, env={**os.environ, "VDARRAY_TOKEN": shared_cluster.get_token()})
    assert send_request(shared_cluster, "GET", "/v1/log", node="drive-00", token="wrong")[0] == 401


def test_silent_connections_are_closed_and_do_not_block_the_api(shared_cluster):
    address = ("127.0.0.1", shared_cluster.get_node(0)["admin_port"])
    connections = [socket.create_connection(address, timeout=30) for _ in range(12)]
    assert send_request(shared_cluster, "GET", "/v1/volumes")[0] == 200
    for connection in connections:
        with connection:
            assert connection.recv(1) == b""


def test_a_node_that_cannot_start_names_the_cause(shared_cluster):
    def get_error(role, name):
        return run_vdarray(role, "--config", shared_cluster.config_path, "--name", name, check=False).stderr

    assert 'no controller named "drive-00"' in get_error("controller", "drive-00")
    assert f"127.0.0.1:{shared_cluster.get_node('drive-00')['admin_port']}: Address" in get_error("drive", "drive-00")


def test_listeners_bind_to_loopback(shared_cluster):
    ports = f"sport >= {shared_cluster.base_port} and sport < {shared_cluster.base_port + 100}"
    lines = run_command("ss", "--listening", "--tcp", "--numeric", "--no-header", ports).stdout.splitlines()
    assert {line.split()[3].rpartition(":")[0] for line in lines} == {"127.0.0.1"}


def create_certificate(cluster):
    certificate, key = cluster.scratch_directory / "admin.crt", cluster.scratch_directory / "admin.key"
    names = ["-subj", "/CN=vdarray", "-addext", "subjectAltName=IP:127.0.0.1"]
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate, *names)
    return certificate, key


def test_tls_protects_the_admin_port(make_cluster):
    cluster = make_cluster()
    certificate, key = create_certificate(cluster)
    cluster.start({"admin.tls_certificate_file": certificate, "admin.tls_key_file": key})
    cluster.create_volumes("secure")

    url = cluster.get_admin_url(0).replace("http:", "https:")
    arguments = ["volume", "list", "--endpoint", url, "--token-file", cluster.directory / "admin.token"]
    for command in (arguments, ["status", "--wait-until-healthy", "1h", *arguments[2:]]):
        error = run_vdarray(*command, check=False).stderr
        assert "certificate" in error and "--ca-file" in error and "is running" not in error
    assert "secure" in run_vdarray(*arguments, "--ca-file", certificate).stdout
    with pytest.raises(OSError):
        cluster.get_metrics("drive-00")


def test_commands_work_between_the_replacement_of_a_certificate_and_the_restart(make_cluster):
    cluster = make_cluster()
    certificate, key = create_certificate(cluster)
    cluster.start({"admin.tls_certificate_file": certificate, "admin.tls_key_file": key})
    key.write_text("incomplete")
    cluster.create_volumes("first")
    create_certificate(cluster)
    cluster.create_volumes("second")


def test_a_rolling_restart_disables_tls(make_cluster):
    cluster = make_cluster()
    certificate, key = create_certificate(cluster)
    cluster.start({"admin.tls_certificate_file": certificate, "admin.tls_key_file": key})
    tls_config = cluster.config_path.read_text()
    tls_config_path = cluster.directory / "tls.toml"
    tls_config_path.write_text(tls_config)
    cluster.config_path.write_text("invalid")
    with pytest.raises(OSError):
        cluster.get_metrics("drive-00")

    cluster.config_path.write_text(re.sub(r"(?m)^admin\.tls_.*\n", "", tls_config))
    cluster.create_volumes("plain")
    assert "plain" in run_vdarray("volume", "list", "--config", tls_config_path).stdout
    for name in CONTROLLERS:
        cluster.run_cli("controller", "drain", name)
        cluster.kill_nodes(name)
        cluster.start_node(name)
        cluster.wait_until_healthy()
    assert "TLS handshake" in run_vdarray("volume", "list", "--config", tls_config_path, check=False).stderr


def test_a_tls_command_does_not_follow_an_http_url_of_the_status(make_cluster):
    cluster = make_cluster().start(drive_count=7)
    certificate, key = create_certificate(cluster)
    settings = f'admin.tls_certificate_file = "{certificate}"\nadmin.tls_key_file = "{key}"\n'
    cluster.config_path.write_text(settings + cluster.config_path.read_text())
    cluster.kill_nodes("controller-1")
    with socket.create_server(("127.0.0.1", cluster.get_node(1)["admin_port"])) as mock_controller:
        cluster.get_cli_error("controller", "resume", "controller-1")
        mock_controller.settimeout(30)
        for _ in range(2):  # The request to both controllers, and that to the admin_url.
            with mock_controller.accept()[0] as connection:
                assert connection.recv(1) == b"\x16", "the first byte is not that of a TLS handshake"


def test_a_drive_with_another_secret_is_refused(cluster):
    cluster.kill_nodes("drive-04")
    (cluster.directory / "array.secret").write_text("another-array-secret\n")
    cluster.start_node("drive-04")
    status = cluster.wait_for_status(lambda status: "secret" in str(status["problems"]), "the refusal is reported")
    assert status["drives"][4]["state"] == "down"


def test_every_node_has_metrics_and_the_alert_rules_use_them(shared_cluster):
    shared_cluster.create_volumes("measured")
    shared_cluster.write_volume("measured", os.urandom(MIB))
    for metric, nodes in [("client_latency", CONTROLLERS), ("drive_append_latency", DRIVES)]:
        wait_until(lambda: shared_cluster.sum_metric(f"vdarray_{metric}_seconds_count", nodes), f"{metric} has samples")
    assert shared_cluster.sum_metric("vdarray_build_info", CONTROLLERS + DRIVES) == 16

    health_series = 'vdarray_array_health{health="healthy"}'
    wait_until(lambda: shared_cluster.get_metrics("controller-1")[health_series] == 1, f"{health_series} is 1")
    samples = shared_cluster.get_metrics("controller-1", shared_cluster.get_token())
    samples |= shared_cluster.get_metrics("drive-00")
    rules = yaml.safe_load((REPOSITORY / "packaging/prometheus-alerts.yml").read_text())["groups"][0]["rules"]
    used_metrics = {metric for rule in rules for metric in re.findall(r"vdarray_\w+", rule["expr"])}
    absent_metrics = used_metrics - {series.partition("{")[0] for series in samples}
    # No volume is affected, and test_replica.py checks the gauges of a replica.
    replica_metrics = {f"vdarray_array_replica_{name}" for name in ["lag_seconds", "stale", "failing"]}
    assert absent_metrics == {"vdarray_volume_unreadable", "vdarray_volume_degraded"} | replica_metrics
    assert {"vdarray_strip_unrecoverable_total", "vdarray_store_read_errors_total"} <= used_metrics


def read_bundle(path):
    with tarfile.open(path) as archive:
        return {Path(entry.name).name: archive.extractfile(entry).read() for entry in archive if entry.isfile()}


def test_the_support_bundle_has_no_secrets_or_volume_data(cluster):
    cluster.create_volumes("ledger")
    cluster.write_volume("ledger", b"account-balance-" * 4096)
    cluster.kill_nodes("drive-13")
    cluster.wait_for_status(lambda status: status["drives"][13]["state"] == "down", "drive-13 is down")
    path = cluster.scratch_directory / "bundle.tar.gz"
    cluster.run_cli("support-bundle", "--output", path)
    files = read_bundle(path)

    assert json.loads(files["status.json"])["health"] == "degraded"
    assert b"ledger" in files["volumes.json"] and b"starting vdarray" in files["drive-00.recent-log.json"]
    assert {"vdarray.toml", "drive-13.log", "drive-13.metrics.txt.error", "controller-1.metrics.txt"} <= set(files)
    command_lines = [Path(f"/proc/{cluster.get_node(name)['pid']}/cmdline").read_bytes() for name in CONTROLLERS]
    secret_names = ["admin.token", "array.secret", "encryption.key"]
    secrets = [(cluster.directory / name).read_bytes().strip() for name in secret_names]
    for content in [*files.values(), *command_lines]:
        assert not any(secret in content for secret in [*secrets, b"account-balance"])


def test_the_support_bundle_has_the_drives_logs_while_no_controller_runs(cluster):
    cluster.kill_nodes(*CONTROLLERS)
    path = cluster.scratch_directory / "bundle.tar.gz"
    run_vdarray("support-bundle", "--config", cluster.config_path, "--output", path)
    files = read_bundle(path)
    assert b"no controller responds" in files["status.json.error"]
    assert b"starting vdarray" in files["drive-13.recent-log.json"]
