"""`drive replace` for a drive that the controllers have never seen."""

import contextlib
import http.server
import json
import signal
import subprocess
import threading
import time
from urllib.request import Request

import pytest

from harness import BINARY, CONTROLLERS, HTTP_OPENER

DRIVE_INDEX, DRIVE_NAME = 1, "drive-01"


def restart_controllers(cluster, names=CONTROLLERS):
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name)


@contextlib.contextmanager
def run_replace_command(cluster, endpoint):
    """Yields the process once it waits for the replacement."""
    cluster.wait_for_status(
        lambda status: status["tolerable_failures"] == {"controllers": 1, "drives": 1}
        and not status["drives"][DRIVE_INDEX]["replacement_obstacle"]
        and [node["shard_count"] for node in status["controllers"]] == [4, 4], f"{DRIVE_NAME} can be replaced")
    target = ["--endpoint", endpoint, "--token-file", cluster.directory / "admin.token"]
    with subprocess.Popen([BINARY, "drive", "replace", DRIVE_NAME, *target], stderr=subprocess.PIPE) as process:
        try:
            assert b"can be replaced" in process.stderr.readline()
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def run_status_proxy(cluster, controller):
    """Yields a server that subtracts its pause_seconds from the drive's uptime, because SIGSTOP stops no clock."""

    class StatusHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            headers = {"Authorization": self.headers["Authorization"]}
            request = Request(cluster.get_admin_url(controller) + self.path, headers=headers)
            with HTTP_OPENER.open(request, timeout=30) as reply:
                status = json.load(reply)
            drive = status["drives"][DRIVE_INDEX]
            drive["uptime_seconds"] = max(0.0, drive["uptime_seconds"] - server.pause_seconds)
            body = json.dumps(status).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        server.pause_seconds = 0
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


def test_replacement_is_recognized_if_it_and_the_controllers_restart_between_two_polls(cluster):
    cluster.kill_nodes(DRIVE_NAME)
    restart_controllers(cluster)
    with run_replace_command(cluster, cluster.get_admin_url(0)) as process:
        process.send_signal(signal.SIGSTOP)
        cluster.start_node(DRIVE_NAME, wipe=True)
        cluster.wait_until_healthy()
        cluster.kill_nodes(DRIVE_NAME)
        cluster.start_node(DRIVE_NAME)
        restart_controllers(cluster)
        cluster.wait_until_healthy()
        process.send_signal(signal.SIGCONT)
        try:
            process.communicate(timeout=10)
        except subprocess.TimeoutExpired:
            pytest.fail("`drive replace` still waits after 10 s on a healthy array")
        assert process.returncode == 0


@pytest.mark.parametrize("restarted_controllers", [CONTROLLERS, CONTROLLERS[1:]], ids=["both", "one"])
def test_a_newly_formatted_drive_whose_clock_was_paused_is_no_replacement(cluster, restarted_controllers):
    cluster.kill_nodes(DRIVE_NAME)
    start_time = time.monotonic()
    cluster.start_node(DRIVE_NAME, wipe=True)
    cluster.wait_until_healthy()
    cluster.pause_nodes(DRIVE_NAME)
    pause_time = time.monotonic()
    restart_controllers(cluster, restarted_controllers)
    with run_status_proxy(cluster, restarted_controllers[0]) as proxy:
        with run_replace_command(cluster, f"http://127.0.0.1:{proxy.server_port}") as process:
            time.sleep(pause_time - start_time + 1)  # The command has now run for longer than the drive.
            assert process.poll() is None
            proxy.pause_seconds = time.monotonic() - pause_time
            cluster.resume_nodes(DRIVE_NAME)
            cluster.wait_until_healthy()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=30)
            if process.returncode == 0:
                pytest.fail("`drive replace` succeeded although only the old process has resumed")
            assert process.returncode is None
