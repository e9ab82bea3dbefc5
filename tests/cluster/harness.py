"""Runs local arrays of real processes through the vdarray command line.

VDARRAY_BINARY          the program under test (default: build/release/vdarray)
VDARRAY_TEST_BASE_PORT  the first port that tests may use; each running array takes 100
VDARRAY_TEST_DIRECTORY  where arrays are created (default: /dev/shm if it is large, else the temporary directory)
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

import nbd
import pytest

KIB, MIB, GIB = 2**10, 2**20, 2**30
REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("VDARRAY_BINARY", REPOSITORY / "build/release/vdarray")).resolve()
CONTROLLERS = ["controller-0", "controller-1"]
DRIVES = [f"drive-{index:02}" for index in range(14)]
OBJECT_STORE = "object-store"
REPLICA_STORE = "replica-store"
PORT_BLOCK_SIZE = 100
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_last_line(text):
    """A failure's message starts with this line of a program's output, which has its error or exception."""
    return text.strip().rpartition("\n")[2]


def run_command(*arguments, check=True, timeout=120, **options):
    """Runs a program and returns its CompletedProcess. With check, a failure is reported with the output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, (
        f"{get_last_line(result.stderr or result.stdout)}\n"
        f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout[-4000:]}{result.stderr[-4000:]}"
    )
    return result


def run_vdarray(*arguments, binary=BINARY, **options):
    return run_command(binary, *arguments, **options)


def wait_until(get_result, description, timeout=60, interval=0.05):
    """Returns the first true result of get_result."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting until {description}"
        time.sleep(interval)
    return result


def check_wide_capacity(status, expected_bytes):
    """Allows for narrow segments, which an owner writes before it knows the pool, and while a drive group is down.

    Each of their bytes takes a fifth of a byte from both drive groups of a pair.
    """
    capacity = status["capacity"]
    assert expected_bytes - 2 * capacity["used_bytes"] / 5 <= capacity["total_bytes"] <= expected_bytes


def is_process_running(pid):
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        # The main thread becomes a zombie while the other threads still hold the ports and locks.
        state, thread_count = fields[0], int(fields[17])
        return state not in "ZX" or thread_count > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def wait_until_stopped(pid):
    """Waits until SIGSTOP has reached every thread."""
    def is_stopped():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
            return all(re.search(r"\) [TtZX] ", path.read_text()) for path in Path(f"/proc/{pid}/task").glob("*/stat"))

    wait_until(is_stopped, f"process {pid} has stopped", interval=0.002)


needs_network_namespace = pytest.mark.skipif(
    run_command("unshare", "--net", "true", check=False).returncode != 0, reason="a network namespace needs root"
)


def reserve_port_block(block_count=1):
    """Returns a base port, and an object that keeps other test processes off the blocks until it is closed."""
    for base_port in range(int(os.environ.get("VDARRAY_TEST_BASE_PORT", 15000)), 32700, PORT_BLOCK_SIZE):
        reservation = contextlib.ExitStack()
        ports = range(base_port, base_port + block_count * PORT_BLOCK_SIZE)
        try:
            for port in ports[::PORT_BLOCK_SIZE]:
                reservation.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0vdarray-test-ports-{port}")
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, reservation
        except OSError:
            reservation.close()
    raise RuntimeError("no block of ports is free; lower VDARRAY_TEST_BASE_PORT")


def make_credentials_environment(access_key_id):
    """Returns an environment in which a command, and each node that it starts, signs requests as access_key_id."""
    return os.environ | {"AWS_ACCESS_KEY_ID": access_key_id, "AWS_SECRET_ACCESS_KEY": "test-secret"}


def create_scratch_directory():
    default_parent = "/dev/shm" if shutil.disk_usage("/dev/shm").free > 32 * GIB else None
    return Path(tempfile.mkdtemp(prefix="vdarray-test-", dir=os.environ.get("VDARRAY_TEST_DIRECTORY", default_parent)))


class Cluster:
    """One local array. Nodes are addressed by name, and controllers also by index where a client connects."""

    def __init__(self, port_block_count=1, binary=BINARY):
        self.binary = binary  # Runs the commands, and the nodes that they start.
        self.scratch_directory = create_scratch_directory()  # For a test's own files too.
        self.directory = self.scratch_directory / "array"
        self.config_path = self.directory / "vdarray.toml"
        self.key_path = self.directory / "encryption.key"
        self.base_port, self._port_reservation = reserve_port_block(port_block_count)
        self._stopped_nodes = set()

    def run_cli(self, *arguments, **options):
        return run_vdarray(*arguments, "--directory", self.directory, **{"binary": self.binary} | options)

    def get_cli_error(self, *arguments):
        """Returns the error message of a command that must be refused."""
        result = self.run_cli(*arguments, check=False)
        assert result.returncode > 0, f"{arguments} exited with {result.returncode}:\n{result.stdout}"
        return result.stderr

    def run_json(self, *arguments):
        return json.loads(self.run_cli(*arguments, "--json").stdout)

    def start(self, settings=None, profile="dev", drive_count=None, spare_count=None, has_replica=False):
        """Runs `cluster up`, which starts the stopped nodes. settings maps configuration keys to values."""
        self.check_no_node_crashed()
        is_new = not self.directory.exists()
        assignments = [f"--set={key}={value}" for key, value in (settings or {}).items()]
        assignments += [f"--drive-count={drive_count}"] if drive_count else []
        assignments += [f"--spare-count={spare_count}"] if spare_count else []
        assignments += ["--replica"] if has_replica else []
        self.run_cli("cluster", "up", "--profile", profile, "--base-port", self.base_port, *assignments)
        self._stopped_nodes.clear()
        if is_new:
            self.wait_until_healthy()  # `cluster up` waits only 5 s for that.
        return self

    def stop(self):
        """Runs `cluster down`, which kills every node."""
        self.check_no_node_crashed()
        self.allow_exit(*self.get_nodes())
        self.run_cli("cluster", "down")

    def get_nodes(self):
        """Returns the entries of cluster.json by name."""
        path = self.directory / "cluster.json"
        return {node["name"]: node for node in json.loads(path.read_text())["nodes"]} if path.exists() else {}

    def get_node(self, name):
        return self.get_nodes()[CONTROLLERS[name] if isinstance(name, int) else name]

    def kill_nodes(self, *names):
        """Sends SIGKILL to all the nodes, then waits for them to exit."""
        self.check_no_node_crashed()
        self.allow_exit(*names)
        self._signal_nodes(names, signal.SIGKILL)
        for name in names:
            self.wait_for_exit(name)

    def pause_nodes(self, *names):
        """Sends SIGSTOP to all the nodes, then waits for them to stop."""
        self._signal_nodes(names, signal.SIGSTOP)
        for name in names:
            wait_until_stopped(self.get_node(name)["pid"])

    def resume_nodes(self, *names):
        self._signal_nodes(names, signal.SIGCONT)

    def start_node(self, name, wipe=False, **options):
        self.run_cli("cluster", "start-node", name, *(["--wipe"] if wipe else []), **options)
        self._stopped_nodes.discard(name)

    def allow_exit(self, *names):
        """Declares that the test makes these nodes exit by other means than kill_nodes."""
        self._stopped_nodes.update(names)

    def wait_for_exit(self, name):
        pid = self.get_node(name)["pid"]
        wait_until(lambda: not is_process_running(pid), f"{name} exits", interval=0.002)

    def get_status(self):
        return self.run_json("status")

    def wait_for_status(self, predicate, description, timeout=60):
        """Returns the first status that satisfies predicate. Tolerates controllers that do not respond."""

        def get_matching_status():
            self.check_no_node_crashed()
            result = self.run_cli("status", "--json", check=False)
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status if status and predicate(status) else None

        return wait_until(get_matching_status, description, timeout)

    def wait_for_health(self, health, timeout=60):
        return self.wait_for_status(lambda status: status["health"] == health, f"health is {health}", timeout)

    def wait_until_healthy(self, timeout=60):
        return self.wait_for_health("healthy", timeout)

    def wait_until_flushed(self, timeout=60):
        """Waits until every write is in the bucket. Start the array with a short store.flush_age."""

        def is_flushed(status):
            backlog = sum(node["unflushed_bytes"] + node["replay_remaining_bytes"] for node in status["controllers"])
            # A shard that is moving has no owner, so its backlog is not reported.
            is_complete = all(shard["owner"] for shard in status["shards"])
            return status["health"] != "stalled" and is_complete and backlog == 0

        # The status of a shard can be a few heartbeats old.
        time.sleep(0.3)
        return self.wait_for_status(is_flushed, "all writes are flushed", timeout)

    def get_bucket_settings(self, table="object_store"):
        """Returns that table of the configuration file."""
        return tomllib.loads(self.config_path.read_text())[table]

    def set_bucket_denials(self, rules, table="object_store"):
        """Replaces the stand-in's access rules, which docs/object-store.md describes."""
        url = self.get_bucket_settings(table)["endpoint"] + "/?denials"
        HTTP_OPENER.open(urllib.request.Request(url, json.dumps(rules).encode(), method="PUT"), timeout=10).close()

    def get_admin_url(self, name):
        return f"http://127.0.0.1:{self.get_node(name)['admin_port']}"

    def get_token(self):
        return (self.directory / "admin.token").read_text().strip()

    def make_api_headers(self, name):
        """Returns the headers of an API request that is based on the current status of a controller."""
        headers = {"Authorization": f"Bearer {self.get_token()}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.get_admin_url(name) + "/v1/status", headers=headers)
        with HTTP_OPENER.open(request, timeout=10) as response:
            status = json.load(response)
        return headers | {"Base-Catalog-Version": status["catalog_version"], "Base-Status-Id": status["status_id"]}

    def get_metrics(self, name, token=None):
        """Returns a node's samples by series, such as 'vdarray_array_health{health="healthy"}'."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(self.get_admin_url(name) + "/metrics", headers=headers)
        with HTTP_OPENER.open(request, timeout=10) as response:
            samples = re.findall(r"^([^#\s].*) (\S+)$", response.read().decode(), re.MULTILINE)
        return {series: float(value) for series, value in samples}

    def sum_metric(self, metric, names):
        """Adds all the series of metric on the nodes in names."""
        samples = (sample for name in names for sample in self.get_metrics(name).items())
        return sum(value for series, value in samples if series.partition("{")[0] == metric)

    def create_volumes(self, *names, size="1GiB", group=None):
        return self.run_json("volume", "create", *names, "--size", size, *(["--group", group] if group else []))

    def list_volumes(self):
        """Returns the volumes by name."""
        return {volume["name"]: volume for volume in self.run_json("volume", "list")}

    def get_name_with_id(self, volume):
        """Returns the URI form of the export name that selects the current volume of that name."""
        return f"{volume}%3Fid={self.list_volumes()[volume]['id']}"

    def get_nbd_uri(self, volume, controller=0):
        return f"nbd://127.0.0.1:{self.get_node(controller)['nbd_port']}/{volume}"

    @contextlib.contextmanager
    def open_volume(self, volume, controller=0):
        """Yields a connected libnbd handle."""
        handle = nbd.NBD()
        handle.connect_uri(self.get_nbd_uri(volume, controller))
        try:
            yield handle
        finally:
            with contextlib.suppress(nbd.Error):
                handle.shutdown()

    def write_volume(self, volume, data, offset=0, controller=0):
        with self.open_volume(volume, controller) as handle:
            for start in range(0, len(data), 4 * MIB):
                handle.pwrite(data[start:start + 4 * MIB], offset + start)

    def read_volume(self, volume, length, offset=0, controller=0):
        with self.open_volume(volume, controller) as handle:
            starts = range(0, length, 4 * MIB)
            return b"".join(handle.pread(min(4 * MIB, length - start), offset + start) for start in starts)

    def read_log(self, name):
        path = self.directory / "logs" / f"{name}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def check_no_node_crashed(self):
        for name, node in self.get_nodes().items():
            is_expected = name in self._stopped_nodes or node["pid"] == 0 or is_process_running(node["pid"])
            if not is_expected:
                log = self.read_log(name)[-4000:]
                raise AssertionError(f"{name} exited unexpectedly: {get_last_line(log)}\n{log}")

    def describe_state(self):
        """Returns the status and the end of each log, for a failure report."""
        status = self.run_cli("status", check=False)
        logs = (f"--- {name}\n" + "\n".join(self.read_log(name).splitlines()[-25:]) for name in self.get_nodes())
        return "\n".join([status.stdout + status.stderr, *logs])

    def destroy(self):
        self.run_cli("cluster", "down", check=False)
        shutil.rmtree(self.scratch_directory, ignore_errors=True)
        self._port_reservation.close()

    def _signal_nodes(self, names, signal_number):
        for pid in [self.get_node(name)["pid"] for name in names]:
            assert pid > 0, f"one of {names} has never been started"
            os.kill(pid, signal_number)
