"""CPU use by thread role, and CPU profiles, of one phase."""

import collections
import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from bench_session import Json

PROFILE_FREQUENCY = 499
LOAD_GENERATOR = "bench"


def remove_index(name: str) -> str:
    return re.sub(r"-\d+$", "", name)


def sample_threads(pids: dict[str, int]) -> dict[str, tuple[str, int, int]]:
    """Returns the role and the user and system clock ticks, by thread id. `pids` is by process name."""
    threads = {}
    for process_name, pid in pids.items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{pid}/task").iterdir():
                head, _, tail = (path / "stat").read_text().rpartition(") ")
                role = f"{remove_index(process_name)}/{remove_index(head.partition('(')[2])}"
                threads[path.name] = role, int(tail.split()[11]), int(tail.split()[12])
    return threads


class CpuMonitor:
    """Measures from its construction. With `profile_path`, `perf` also records all CPUs."""

    def __init__(self, pids: dict[str, int], profile_path: Path | None) -> None:
        self._profile_path = profile_path
        self._profiler = None
        if profile_path:
            options = ["--quiet", "--all-cpus", "-g", "--no-buildid", f"--freq={PROFILE_FREQUENCY}"]
            self._profiler = subprocess.Popen(["perf", "record", *options, f"--output={profile_path}"])
        self._initial_threads = sample_threads(pids)
        self._start_time = time.monotonic()

    def stop_profiler(self) -> None:
        if self._profiler:
            self._profiler.send_signal(signal.SIGINT)
            self._profiler.wait()

    def add_usage(self, pids: dict[str, int], phase: Json) -> None:
        """Adds `thread_cpus`, `profile` and the server's CPU time per request to the report `phase`."""
        seconds = time.monotonic() - self._start_time
        cpus: dict[str, dict[str, float]] = collections.defaultdict(lambda: {"user": 0.0, "system": 0.0})
        for thread_id, (role, *ticks) in sample_threads(pids).items():
            _, *initial_ticks = self._initial_threads.get(thread_id, (role, 0, 0))
            for mode, first, last in zip(("user", "system"), initial_ticks, ticks):
                cpus[role][mode] += (last - first) / os.sysconf("SC_CLK_TCK") / seconds
        self.stop_profiler()
        server_cpus = sum(sum(modes.values()) for role, modes in cpus.items() if not role.startswith(LOAD_GENERATOR))
        reply_count = phase["write_latency_us"]["count"] + phase["read_latency_us"]["count"] - phase["unsent_count"]
        phase["server"]["cpu_us_per_request"] = server_cpus * seconds * 1e6 / max(reply_count, 1)
        phase |= {"thread_cpus": dict(cpus), "profile": self._profile_path and str(self._profile_path)}
