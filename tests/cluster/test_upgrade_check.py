"""`array upgrade check` against this release, and against the replies of 0.5.0 that record_status.py has recorded."""

import http.server
import json
import lzma
import re
import socket
import struct
import threading

import pytest
from harness import DRIVES, REPOSITORY, run_command, run_vdarray
from record_status import STATUS_PATH


@pytest.fixture
def run_against_recording(tmp_path):
    """Returns a function that runs a command against a controller of 0.5.0 in a recorded state."""
    statuses = json.loads(lzma.decompress(STATUS_PATH.read_bytes()))
    token_path = tmp_path / "admin.token"
    token_path.write_text("a-token-of-the-test-server")

    class StatusHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path == "/v1/status" else 404)
            self.end_headers()
            self.wfile.write(json.dumps(server.status).encode())

    def run_cli(state, *arguments, problems=()):
        server.status = statuses[state] | {"problems": [*statuses[state]["problems"], *problems]}
        options = ["--endpoint", f"http://127.0.0.1:{server.server_port}", "--token-file", token_path]
        return run_vdarray(*arguments, *options, check=False)

    with http.server.HTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield run_cli
        server.shutdown()


@pytest.mark.parametrize(
    "state, expected_error",
    [
        ("healthy", ""),
        ("controller_down", ""),
        ("drive_down", "only once every drive answers; start drive-03 with vdarray 0.5.0"),
        ("bucket_down", "need the array's bucket"),
        ("stalled", "the array is stalled"),
    ],
)
def test_check_predicts_the_upgrade_from_0_5(run_against_recording, state, expected_error):
    result = run_against_recording(state, "array", "upgrade", "check")
    assert result.returncode == bool(expected_error) and expected_error in result.stderr
    assert ("would come back" in result.stdout) == (not expected_error)
    report = json.loads(run_against_recording(state, "array", "upgrade", "check", "--json").stdout)
    assert (report["method"], report["can_proceed"]) == ("stop_all", not expected_error)


@pytest.mark.parametrize("protocol_version, expected_status", [(8, 0), (6, 1)])
def test_drive_that_already_runs_this_release_is_ready(run_against_recording, protocol_version, expected_status):
    description = f"drive-03 is refused: the peer uses protocol version {protocol_version} and this node uses version 7"
    problem = {"severity": "degraded", "description": description, "action": ""}
    result = run_against_recording("drive_down", "array", "upgrade", "check", problems=[problem])
    assert result.returncode == expected_status


def test_volume_delete_on_0_5_needs_purge(run_against_recording):
    result = run_against_recording("healthy", "volume", "delete", "ledger")
    assert result.returncode == 1 and "cannot undelete a volume" in result.stderr and "--purge" in result.stderr
    assert "cannot undelete" not in run_against_recording("healthy", "volume", "delete", "ledger", "--purge").stderr


def test_no_single_node_of_0_5_may_restart_with_this_release(run_against_recording):
    result = run_against_recording("healthy", "array", "upgrade", "check", "drive-00", "--json")
    assert result.returncode == 1 and "stop every node" in result.stderr
    expected = {"name": "drive-00", "version": "0.5.0", "can_stop": True, "can_restart": False}
    assert expected in json.loads(result.stdout)["nodes"]
    assert "still run vdarray 0.5.0" in run_against_recording("healthy", "array", "upgrade", "finalize").stderr
    output = run_against_recording("drive_down", "status").stdout
    assert "drive-03 is down" in output and "`vdarray array upgrade check`" in output


@pytest.mark.parametrize("segment_width", [7, 14])
def test_check_names_the_nodes_that_cannot_restart(make_cluster, segment_width):
    cluster = make_cluster().start({"store.segment_width": segment_width})

    def list_blocked_nodes():
        report = json.loads(cluster.run_cli("array", "upgrade", "check", "--json", check=False).stdout)
        names = [node["name"] for node in report["nodes"] if not node["can_restart"]]
        assert report["can_proceed"] == (not names)
        return names

    assert "one at a time" in cluster.run_cli("array", "upgrade", "check").stdout
    assert "has no node" in cluster.get_cli_error("array", "upgrade", "check", "drive-99")
    cluster.kill_nodes("drive-00")
    cluster.wait_for_status(lambda status: (status["health"], status["drives"][0]["state"]) == ("degraded", "down"),
                            "the array is degraded and drive-00 is down")
    assert list_blocked_nodes() == []

    key = cluster.key_path.read_text()
    cluster.key_path.write_text("")
    cluster.wait_for_status(lambda status: status["controllers"][0]["is_key_missing"], "the key is missing")
    assert "put the key back" in cluster.get_cli_error("array", "upgrade", "check", "controller-0")
    cluster.key_path.write_text(key)
    cluster.wait_for_status(lambda status: not status["controllers"][0]["is_key_missing"], "the key is back")

    cluster.kill_nodes("drive-01", "controller-1")
    cluster.wait_for_status(lambda status: {shard["owner"] for shard in status["shards"]} == {"controller-0"},
                            "controller-0 owns every shard")
    assert list_blocked_nodes() == [*DRIVES[2:segment_width], "controller-0"]
    assert "drive group 0 cannot lose" in cluster.get_cli_error("array", "upgrade", "check", "drive-02")
    result = cluster.run_cli("array", "upgrade", "check", "drive-07", check=False)
    assert result.returncode == (segment_width == 14)


def test_status_explains_a_full_restart_without_one_drive(make_cluster):
    cluster = make_cluster().start(drive_count=7)
    cluster.create_volumes("data")
    cluster.write_volume("data", b"x" * 4096)
    cluster.stop()
    for name in sorted(cluster.get_nodes().keys() - {"drive-03"}, reverse=True):
        cluster.start_node(name)
    status = cluster.wait_for_status(lambda status: "Start drive-03" in status["problems"][0]["action"],
                                     "the array waits for drive-03")
    assert status["health"] == "stalled" and not status["has_catalog"]
    output = cluster.run_cli("status").stdout
    assert "does not mean that they are deleted" in output and "0 volume(s)" not in output
    assert "catalog" in cluster.get_cli_error("volume", "list")
    cluster.start_node("drive-03", wipe=True)
    cluster.wait_until_healthy()
    assert cluster.read_volume("data", 4096) == b"x" * 4096


def test_status_names_the_host_of_a_node_with_the_protocol_of_0_5(make_cluster):
    cluster = make_cluster().start(drive_count=7)
    port = int(re.search(r"log_port = (\d+)", cluster.config_path.read_text())[1])

    def has_advice_after_hello(status):
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(struct.pack("<IHHIIQ", 0, 7, 1, 0, 0, 0))  # The frame header of its Hello.
            connection.makefile("rb").read()
        return status["problems"]

    [problem] = cluster.wait_for_status(has_advice_after_hello, "the refusal is reported")["problems"]
    assert problem["description"].startswith("a node at 127.0.0.1 is refused: the peer uses protocol version 7")
    assert problem["action"] == "Restart the peer with the newer release."


@pytest.mark.parametrize("previous_version, expected_text",
                         [("", ""), ("0.5.0", "stop every node"), ("0.6.0-1", "one at a time")])
def test_package_names_the_upgrade_method_and_restarts_nothing(previous_version, expected_text):
    mocks = 'adduser() { :; }; install() { :; }; systemctl() { [ "$1" = daemon-reload ]; }\n'
    script = mocks + (REPOSITORY / "packaging/postinst").read_text()
    output = run_command("sh", "-c", script, "postinst", "configure", previous_version).stdout
    assert expected_text in output and bool(output) == bool(previous_version)
