"""The array and the prefilled working set that consecutive scenarios share."""

import collections
import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from bench_session import BenchOptions, BenchSession, Json
from cpu_usage import LOAD_GENERATOR, CpuMonitor
from local_array import BINARY, LocalArray, create_array, get_down_names
from memory_reserve import MemoryReserve, read_memory_bytes

MIB = 2**20
GIB = 2**30
BLOCK_BYTES = 4096
REFERENCE_RATE = 250_000
REFERENCE_MEMORY = 93 * GIB
VOLUME_PREFIX, VOLUME_COUNT, VOLUME_BYTES = "vol", 400, 300 * 10**9
REFERENCE_WORKLOAD: BenchOptions = {
    "volumes": VOLUME_COUNT,
    "prefix": VOLUME_PREFIX,
    "volume-size": VOLUME_BYTES,
    "working-set": 8 * GIB,
    "skew": 0.8,
    "size": BLOCK_BYTES,
    "timeout": "2m",
}
# The polling CPUs belong to the shared session.
NEIGHBOR_WORKLOAD: BenchOptions = {"working-set": GIB // 4, "cpus": "none"}


@dataclass
class Setup:
    """Differences from the reference benchmark that need an array of their own."""

    workload: BenchOptions = field(default_factory=dict)
    sizes: dict[str, int] = field(default_factory=dict)  # Settings, in bytes.
    up_arguments: list[str] = field(default_factory=list)
    cpu_count: int | None = None  # For the array and the load generator together.
    # Called with the array's clean-up stack and parent directory. Returns further arguments of `cluster up`.
    prepare_devices: Callable[[contextlib.ExitStack, Path], list[str]] | None = None


@dataclass
class TestbedOptions:
    parent_directory: Path
    up_arguments: list[str]  # They override those of a Setup.
    workload: BenchOptions  # Likewise, for the shared session.
    load: BenchOptions  # Added to the options of each phase.
    scale: float  # Multiplies rates, working sets and the sizes of a Setup.
    warm_up_seconds: int | None  # None: the duration of the measured phase.
    profile_directory: Path | None


class Testbed:
    """Holds at most one array."""

    def __init__(self, options: TestbedOptions) -> None:
        self.options = options
        self.scale = options.scale
        self.server_binary = BINARY  # Of the next array.
        self.verified_bytes = 0
        self.overhead_seconds: dict[str, float] = collections.defaultdict(float)
        self.baselines: dict[str, Json] = {}  # Undisturbed phases of the shared array, by load.
        self.reference_phases: dict[tuple[str, int], Json] = {}  # Results of fill-53, by server binary and rate.
        self._cleanup = contextlib.ExitStack()
        self._shared: tuple[Setup, LocalArray, BenchSession] | None = None

    @contextlib.contextmanager
    def _measure_overhead(self, stage: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.overhead_seconds[stage] += time.monotonic() - start_time

    def _create_array(self, setup: Setup) -> LocalArray:
        parent_directory, reserve = self.options.parent_directory, None
        if "--profile=saltmarsh" in self.options.up_arguments:
            if MemoryReserve(parent_directory).directory.exists():
                reserve = MemoryReserve(parent_directory)
            elif (available := read_memory_bytes("MemAvailable")) < REFERENCE_MEMORY:
                print(f"warning: only {available // GIB} GiB of memory is available", file=sys.stderr)

        def prepare_arguments(cleanup: contextlib.ExitStack) -> list[str]:
            settings = [f"--set={key}={round(size * self.scale / MIB)}MiB" for key, size in setup.sizes.items()]
            paths = setup.prepare_devices(cleanup, parent_directory) if setup.prepare_devices else []
            return [*settings, *paths, *setup.up_arguments, *self.options.up_arguments]

        array = create_array(parent_directory, self.server_binary, setup.cpu_count, reserve, prepare_arguments)
        with self._measure_overhead("start"):
            return self._cleanup.enter_context(array)

    def start_bench(self, array: LocalArray, workload: BenchOptions) -> BenchSession:
        options = REFERENCE_WORKLOAD | workload
        if isinstance(options["working-set"], int):  # A size from the command line is not scaled.
            options["working-set"] = round(options["working-set"] * self.scale)
        with self._measure_overhead("prefill"):
            return array.start_bench(options)

    def verify_data(self, session: BenchSession) -> None:
        with self._measure_overhead("verify"):
            self.verified_bytes += session.verify_data()

    def _monitor_cpus(self, array: LocalArray, session: BenchSession) -> Callable[[Json], None]:
        def get_pids() -> dict[str, int]:
            return array.get_pids() | {LOAD_GENERATOR: session.pid}

        directory = self.options.profile_directory
        monitor = CpuMonitor(get_pids(), directory / f"{len(list(directory.iterdir()))}.data" if directory else None)
        array.cleanup.callback(monitor.stop_profiler)
        return lambda phase: monitor.add_usage(get_pids(), phase)

    @contextlib.contextmanager
    def open_neighbor(
        self, array: LocalArray, prefix: str, volume_count: int, workload: BenchOptions
    ) -> Iterator[BenchSession]:
        """Prefills further volumes as another host, and verifies and deletes them after the context."""
        identity = {"prefix": prefix, "volumes": volume_count, "host-nqn": f"nqn.2027-01.org.vdarray:{prefix}"}
        session = self.start_bench(array, NEIGHBOR_WORKLOAD | identity | workload)
        yield session
        self.verify_data(session)
        array.delete_volumes(prefix, volume_count)

    def acquire_array(self, setup: Setup = Setup()) -> tuple[LocalArray, BenchSession]:
        """Returns a prefilled array with all nodes up and no backlog: the previous one if it had the same `setup`."""
        if self._shared is None or self._shared[0] != setup:
            self.release_array()
            array = self._create_array(setup)
            session = self.start_bench(array, setup.workload | self.options.workload)
            session.observe_phase = lambda: self._monitor_cpus(array, session)
            self._shared = setup, array, session
        with self._measure_overhead("settle"):
            if down_names := get_down_names(self._shared[1].get_status()):
                self._shared[1].restart_nodes(*down_names)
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
        with self._measure_overhead("stop"):
            self._cleanup.close()
