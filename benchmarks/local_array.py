"""Starts a temporary local array, observes it and injects faults."""

import collections
import contextlib
import http.client
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench_session import BenchOptions, BenchSession, Json
from memory_reserve import MemoryReserve, read_memory_bytes, remove_directory

BINARY = os.environ.get("VDARRAY_BINARY", str(Path(__file__).resolve().parents[1] / "build/release/vdarray"))
ALL_CPUS = sorted(os.sched_getaffinity(0))
HOST = "127.0.0.1"
OBJECT_STORE = "object-store"
STATUS_POLL_SECONDS = 0.2
SETTLE_SECONDS = 10
MEMORY_POLL_SECONDS = 0.1
MIN_AVAILABLE_BYTES = 2**30


def is_healthy(status: Json) -> bool:
    return bool(status["health"] == "healthy")


def get_down_names(status: Json) -> set[str]:
    return {node["name"] for node in status["controllers"] + status["drives"] if node["state"] == "down"}


def get_admin_url(node: Json) -> str:
    return f"http://{HOST}:{node['admin_port']}"


def make_volume_names(prefix: str, count: int) -> list[str]:
    """Returns the names that `vdarray bench` uses."""
    return [f"{prefix}{index:03}" for index in range(count)]


class LocalArray:
    def __init__(
        self,
        directory: Path,
        binary: str,
        cpus: list[int],
        cleanup: contextlib.ExitStack,
        reserve: MemoryReserve | None,
    ) -> None:
        self.directory = directory
        self.start_seconds = 0.0
        self.binary = binary
        self.cleanup = cleanup
        self._cpus = cpus
        self._reserve = reserve

    def run_cli(self, *arguments: str) -> str:
        command = [self.binary, *arguments, f"--directory={self.directory}"]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"vdarray {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_nodes(self, *arguments: str) -> None:
        """Afterwards this process and its children stay off the CPUs on which nodes and load threads poll."""
        os.sched_setaffinity(0, self._cpus)
        start_time = time.monotonic()
        with self._reserve.supply_memory() if self._reserve else contextlib.nullcontext():
            self.run_cli("cluster", "up", *arguments)
        self.start_seconds = time.monotonic() - start_time
        if cpu_list := self.read_config()["controllers"][0].get("background_cpus"):
            command = ["taskset", "--pid", "--cpu-list", cpu_list, str(os.getpid())]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def start_bench(self, options: BenchOptions) -> BenchSession:
        """Returns after the prefill. The load generator does not read the configuration, whose keys vary by version."""
        cluster = self.read_cluster_file()
        endpoints = [f"--endpoint={get_admin_url(node)}" for node in cluster["nodes"] if node["role"] == "controller"]
        defaults = {
            "token-file": self.directory / "admin.token",
            "cpus": ",".join(map(str, cluster["client_cpus"])) or "none",
        }
        session = BenchSession([BINARY, "bench", *endpoints], defaults | options)
        self.cleanup.callback(session.kill)
        session.wait_for_report()
        return session

    def read_cluster_file(self) -> Json:
        return dict(json.loads((self.directory / "cluster.json").read_text()))

    def _fetch_metrics(self, name_prefix: str) -> dict[tuple[str, str], float]:
        """Returns the values by node and metric, without the nodes that are down."""
        headers = {"Authorization": "Bearer " + (self.directory / "admin.token").read_text().strip()}
        values = {}
        for node in self.read_cluster_file()["nodes"]:
            if node["name"].startswith(name_prefix):
                connection = http.client.HTTPConnection(HOST, node["admin_port"])
                with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
                    connection.request("GET", "/metrics", headers=headers)
                    text = connection.getresponse().read().decode()
                    for name, value in re.findall(r"(?m)^vdarray_(.+) (\S+)$", text):
                        values[node["name"], name] = float(value)
        return values

    @contextlib.contextmanager
    def measure_counters(self, name_prefix: str) -> Iterator[dict[str, float]]:
        """After the context, the result has each metric's increase, summed over the running nodes `name_prefix`*."""
        initial, increases = self._fetch_metrics(name_prefix), collections.defaultdict[str, float](float)
        yield increases
        for (node, name), value in self._fetch_metrics(name_prefix).items():
            increases[name] += value - initial.get((node, name), 0)

    def read_config(self) -> Json:
        return tomllib.loads((self.directory / "vdarray.toml").read_text())

    def get_pids(self) -> dict[str, int]:
        return {node["name"]: node["pid"] for node in self.read_cluster_file()["nodes"]}

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal_number)

    def measure_memory_mb(self, name_prefix: str = "") -> int:
        """Returns the anonymous resident memory of the running nodes, which includes their preallocated heaps."""
        paths = [Path(f"/proc/{pid}/status") for name, pid in self.get_pids().items() if name.startswith(name_prefix)]
        text = "".join(path.read_text() for path in paths if path.exists())
        return round(sum(map(int, re.findall(r"RssAnon:\s*(\d+) kB", text))) * 1024 / 1e6)

    def get_status(self) -> Json:
        return dict(json.loads(self.run_cli("status", "--json")))

    def poll_status(self, predicate: Callable[[Json], bool], timeout: float) -> bool:
        """Returns whether `predicate` became true within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while not predicate(self.get_status()):
            if time.monotonic() > deadline:
                return False
            time.sleep(STATUS_POLL_SECONDS)
        return True

    def wait_for_status(self, predicate: Callable[[Json], bool], timeout: float = 120) -> None:
        if not self.poll_status(predicate, timeout):
            raise SystemExit(f"{predicate.__name__} is false after {timeout} s: {self.get_status()['problems']}")

    def wait_for_backlog(self) -> None:
        """Returns when no shard has backpressure from earlier load, or after SETTLE_SECONDS."""
        self.poll_status(lambda status: all(shard["backpressure"] == 0 for shard in status["shards"]), SETTLE_SECONDS)

    def create_volumes(self, prefix: str, count: int, size: int) -> None:
        self.run_cli("volume", "create", *make_volume_names(prefix, count), f"--size={size}")

    def delete_volumes(self, prefix: str, count: int) -> None:
        has_undelete = "deleted_volume_count" in self.get_status()["capacity"]  # Release 0.1 always purges.
        for name in make_volume_names(prefix, count):
            self.run_cli("volume", "delete", name, "--force", *(["--purge"] if has_undelete else []))

    def kill_nodes(self, *names: str) -> None:
        """Returns when the array serves I/O without the nodes."""

        def is_serving_degraded(status: Json) -> bool:
            return status["health"] == "degraded" and get_down_names(status) == set(names)

        self.signal_nodes(signal.SIGKILL, *names)
        self.wait_for_status(is_serving_degraded)

    def start_modified_node(self, name: str, settings: dict[str, str | None], *arguments: str) -> None:
        """Starts only this node with other settings. Their keys are regular expressions, and None is the default."""
        config_path = self.directory / "vdarray.toml"
        text = changed_text = config_path.read_text()
        for key, value in settings.items():
            changed_text = re.sub(rf"(?m)^({key}) = .*$", "" if value is None else rf'\1 = "{value}"', changed_text)
        config_path.write_text(changed_text)
        self.run_cli("cluster", "start-node", name, *arguments)
        config_path.write_text(text)

    def restart_nodes(self, *names: str) -> None:
        """Returns when the array is healthy."""
        for name in names:
            self.run_cli("cluster", "start-node", name)
        self.wait_for_status(is_healthy)


def set_termination_handler(handler: Any) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, handler)


@contextlib.contextmanager
def guard_memory(array: LocalArray) -> Iterator[None]:
    """Ends the run if the machine's memory runs out, before the kernel kills unrelated processes."""
    is_finished = threading.Event()

    def watch_memory() -> None:
        while not is_finished.wait(MEMORY_POLL_SECONDS):
            if read_memory_bytes("MemAvailable") < MIN_AVAILABLE_BYTES:
                print(f"error: less than {MIN_AVAILABLE_BYTES} bytes of memory are available", file=sys.stderr)
                with contextlib.suppress(OSError, KeyError):  # The object store may not have started.
                    array.signal_nodes(signal.SIGKILL, OBJECT_STORE)
                return os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch_memory, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()


def remove_array(array: LocalArray, reserve: MemoryReserve | None) -> None:
    os.sched_setaffinity(0, ALL_CPUS)
    with reserve.reclaim_memory(array.directory) if reserve else contextlib.nullcontext():
        subprocess.run([array.binary, "cluster", "down", f"--directory={array.directory}"], capture_output=True)
    if not reserve:
        remove_directory(array.directory)


@contextlib.contextmanager
def create_array(
    parent_directory: Path,
    binary: str,
    cpu_count: int | None,
    reserve: MemoryReserve | None,
    prepare: Callable[[contextlib.ExitStack], list[str]],
) -> Iterator[LocalArray]:
    """`prepare` returns the arguments of `cluster up`. Removes the array on exit, also after a termination signal."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(set_termination_handler, signal.default_int_handler)
        set_termination_handler(signal.default_int_handler)
        up_arguments = prepare(cleanup)
        directory = Path(tempfile.mkdtemp(prefix="vdarray-bench-", dir=parent_directory))
        array = LocalArray(directory, binary, ALL_CPUS[:cpu_count], cleanup, reserve)
        cleanup.callback(remove_array, array, reserve)
        try:
            with guard_memory(array):
                array.start_nodes(*up_arguments)
                yield array
        finally:
            # An interrupted removal would leave tens of gigabytes in memory.
            set_termination_handler(signal.SIG_IGN)
