"""Starts a temporary local array, and runs `vdarray bench` against it."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# Values of `vdarray bench` options by name. True stands for a flag, and None omits the option.
BenchOptions = dict[str, object]

BINARY = os.environ.get("VDARRAY_BINARY", str(Path(__file__).resolve().parents[1] / "build/release/vdarray"))


class BenchProcess:
    """A running `vdarray bench`. Its progress lines are copied to stderr."""

    def __init__(self, directory: Path, options: BenchOptions) -> None:
        given = {name: value for name, value in options.items() if value is not None}
        arguments = [f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()]
        self.command = ["bench", *arguments]
        self._process = subprocess.Popen(
            [BINARY, *self.command, "--json", f"--directory={directory}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self._is_loading = threading.Event()
        threading.Thread(target=self._copy_progress, daemon=True).start()

    def _copy_progress(self) -> None:
        for line in self._process.stderr or []:
            sys.stderr.write(line)
            if line.startswith("load"):
                self._is_loading.set()
        self._is_loading.set()

    def wait_for_load(self) -> None:
        """Returns one second after the prefill, or when the process has ended."""
        self._is_loading.wait()

    def is_running(self) -> bool:
        return self._process.poll() is None

    def end_load(self) -> None:
        self._process.send_signal(signal.SIGINT)

    def wait_for_report(self) -> Json:
        output = "".join(self._process.stdout or [])
        if self._process.wait() != 0:
            raise SystemExit(f"vdarray {' '.join(self.command)} exited with {self._process.returncode}")
        return {"command": " ".join(["vdarray", *self.command]), **json.loads(output)}

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


class LocalArray:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory
        self.events: list[Json] = []  # Faults and milestones, with their Unix times.
        self._cleanup = cleanup

    def run_cli(self, *arguments: str) -> str:
        result = subprocess.run([BINARY, *arguments, f"--directory={self.directory}"], capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"vdarray {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_bench(self, options: BenchOptions) -> BenchProcess:
        process = BenchProcess(self.directory, options)
        self._cleanup.callback(process.kill)
        return process

    def read_cluster_file(self) -> Json:
        return dict(json.loads((self.directory / "cluster.json").read_text()))

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for node in self.read_cluster_file()["nodes"]:
            if node["name"] in names:
                os.kill(node["pid"], signal_number)

    def get_status(self) -> Json:
        return dict(json.loads(self.run_cli("status", "--json")))

    def wait_for_status(self, predicate: Callable[[Json], bool], timeout: float = 120) -> None:
        deadline = time.monotonic() + timeout
        while not predicate(self.get_status()):
            if time.monotonic() > deadline:
                raise SystemExit(f"{predicate.__name__} is false after {timeout} s:\n{self.run_cli('status')}")
            time.sleep(0.1)

    def record_event(self, description: str) -> float:
        """Returns the Unix time of the event."""
        print(description, file=sys.stderr)
        event_time = time.time()
        self.events.append({"unix_time": event_time, "description": description})
        return event_time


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
            array.run_cli("cluster", "up", *up_arguments)
            yield array
        finally:
            # An interrupted removal would leave tens of gigabytes in memory.
            set_termination_handler(signal.SIG_IGN)
