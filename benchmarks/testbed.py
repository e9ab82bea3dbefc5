"""The array and the prefilled working set that consecutive scenarios share."""

import contextlib
import sys
from dataclasses import dataclass, field
from pathlib import Path

from bench_session import BenchOptions, BenchSession, Json
from local_array import LocalArray, create_array

MIB = 2**20
GIB = 2**30
REFERENCE_MEMORY = 80 * GIB
VOLUME_PREFIX, VOLUME_COUNT, VOLUME_BYTES = "vol", 400, 300 * 10**9
REFERENCE_WORKLOAD: BenchOptions = {
    "volumes": VOLUME_COUNT,
    "prefix": VOLUME_PREFIX,
    "volume-size": VOLUME_BYTES,
    "working-set": 8 * GIB,
    "skew": 0.8,
    "size": 4096,
}


def read_available_memory() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) * 1024


@dataclass
class Setup:
    """Differences from the reference benchmark that need an array of their own."""

    workload: BenchOptions = field(default_factory=dict)
    sizes: dict[str, int] = field(default_factory=dict)  # Settings, in bytes.
    up_arguments: list[str] = field(default_factory=list)


class Testbed:
    """Holds at most one array. `scale` multiplies working sets and the sizes of a Setup."""

    def __init__(self, parent_directory: Path, up_arguments: list[str], scale: float) -> None:
        self.scale = scale
        self.verified_bytes = 0
        self.baselines: dict[str, Json] = {}  # Undisturbed phases of the shared array, by load.
        self._parent_directory = parent_directory
        self._up_arguments = up_arguments
        self._cleanup = contextlib.ExitStack()
        self._shared: tuple[Setup, LocalArray, BenchSession] | None = None

    def create_array(self, setup: Setup) -> LocalArray:
        """Replaces the current array with an empty one, which is not shared."""
        self.release_array()
        if "--profile=saltmarsh" in self._up_arguments and (available := read_available_memory()) < REFERENCE_MEMORY:
            print(f"warning: only {available // GIB} GiB of memory is available", file=sys.stderr)
        settings = [f"--set={key}={round(size * self.scale / MIB)}MiB" for key, size in setup.sizes.items()]
        arguments = [*self._up_arguments, *settings, *setup.up_arguments]
        return self._cleanup.enter_context(create_array(self._parent_directory, arguments))

    def start_bench(self, array: LocalArray, workload: BenchOptions) -> BenchSession:
        """Prefills the reference workload, as overridden by `workload`. The caller passes it to verify_data."""
        options = REFERENCE_WORKLOAD | workload
        return array.start_bench(options | {"working-set": round(options["working-set"] * self.scale)})

    def verify_data(self, session: BenchSession) -> None:
        self.verified_bytes += session.verify_data()

    def acquire_array(self, setup: Setup = Setup()) -> tuple[LocalArray, BenchSession]:
        """Returns a prefilled array after wait_for_backlog. It is the previous one if that had the same `setup`."""
        if self._shared is None or self._shared[0] != setup:
            array = self.create_array(setup)
            self._shared = setup, array, self.start_bench(array, setup.workload)
        self._shared[1].wait_for_backlog()
        return self._shared[1:]

    def release_array(self) -> None:
        """Verifies the shared working set, and removes the array."""
        if self._shared:
            self.verify_data(self._shared[2])
        self.remove_array()

    def remove_array(self) -> None:
        self._shared = None
        self.baselines.clear()
        self._cleanup.close()
