"""Starts a temporary local array, observes it and injects faults."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench_session import BenchOptions, BenchSession, Json

BINARY = os.environ.get("VDARRAY_BINARY", str(Path(__file__).resolve().parents[1] / "build/release/vdarray"))
BENCH_BINARY = os.environ.get("VDARRAY_BENCH_BINARY", BINARY)
ALL_CPUS = os.sched_getaffinity(0)
STATUS_POLL_SECONDS = 0.2
SETTLE_SECONDS = 10


def is_healthy(status: Json) -> bool:
    return bool(status["health"] == "healthy")


def make_volume_names(prefix: str, count: int) -> list[str]:
    """Returns the names that `vdarray bench` uses."""
    return [f"{prefix}{index:03}" for index in range(count)]


class LocalArray:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory
        self.start_seconds = 0.0
        self._cleanup = cleanup

    def run_cli(self, *arguments: str) -> str:
        result = subprocess.run([BINARY, *arguments, f"--directory={self.directory}"], capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"vdarray {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_nodes(self, *arguments: str) -> None:
        """Afterwards this process and its children stay off the CPUs on which nodes and load threads poll."""
        os.sched_setaffinity(0, ALL_CPUS)
        start_time = time.monotonic()
        self.run_cli("cluster", "up", *arguments)
        self.start_seconds = time.monotonic() - start_time
        if cpu_list := self.read_config()["controllers"][0].get("background_cpus"):
            command = ["taskset", "--pid", "--cpu-list", cpu_list, str(os.getpid())]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def start_bench(self, options: BenchOptions) -> BenchSession:
        """Returns after the prefill."""
        session = BenchSession([BENCH_BINARY, "bench", f"--directory={self.directory}"], options)
        self._cleanup.callback(session.kill)
        session.wait_for_report()
        return session

    def read_config(self) -> Json:
        return tomllib.loads((self.directory / "vdarray.toml").read_text())

    def get_pids(self) -> dict[str, int]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return {node["name"]: node["pid"] for node in nodes}

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal_number)

    def measure_memory_mb(self) -> int:
        """Returns the anonymous resident memory of the running nodes, which includes their preallocated heaps."""
        paths = [Path(f"/proc/{pid}/status") for pid in self.get_pids().values()]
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
        for name in make_volume_names(prefix, count):
            self.run_cli("volume", "delete", name, "--force")

    def kill_nodes(self, *names: str) -> None:
        """Returns when the array serves I/O without the nodes."""

        def is_serving_degraded(status: Json) -> bool:
            down_names = {node["name"] for node in status["controllers"] + status["drives"] if node["state"] == "down"}
            return status["health"] == "degraded" and down_names == set(names)

        self.signal_nodes(signal.SIGKILL, *names)
        self.wait_for_status(is_serving_degraded)

    def restart_nodes(self, *names: str) -> None:
        """Returns when the array is healthy."""
        for name in names:
            self.run_cli("cluster", "start-node", name)
        self.wait_for_status(is_healthy)


def set_termination_handler(handler: Any) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, handler)


@contextlib.contextmanager
def create_array(parent_directory: Path, up_arguments: list[str]) -> Iterator[LocalArray]:
    """Stops and removes the array on exit, also after SIGINT, SIGTERM or SIGHUP."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(set_termination_handler, signal.default_int_handler)
        set_termination_handler(signal.default_int_handler)
        directory = Path(tempfile.mkdtemp(prefix="vdarray-bench-", dir=parent_directory))
        cleanup.callback(shutil.rmtree, directory)
        down_command = [BINARY, "cluster", "down", f"--directory={directory}"]
        cleanup.callback(lambda: subprocess.run(down_command, capture_output=True))
        array = LocalArray(directory, cleanup)
        try:
            array.start_nodes(*up_arguments)
            yield array
        finally:
            # An interrupted removal would leave tens of gigabytes in memory.
            set_termination_handler(signal.SIG_IGN)
