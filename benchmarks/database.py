"""Scenarios in which latency-sensitive requests compete with bulk transfers or with a backlog."""

import contextlib
from collections.abc import Callable, Iterator

from bench_session import BenchOptions, BenchSession, Json
from local_array import LocalArray, make_volume_names
from results import Result, compute_p99_ratios
from scenario import Request, Scenario
from store_faults import pause_object_store, wait_for_write_stall
from testbed import GIB, MIB, Setup

DATABASE_SETUP = Setup({"database": True, "size": None})
P99_FIGURES = {
    "commit_to_16k": "small_commits",
    "commit_over_16k": "large_commits",
    "commit_in_checkpoint": "commits_in_checkpoint",
    "commit_in_backup": "commits_in_backup",
    "read_in_backup": "page_reads_in_backup",
}
PROBE_SETUP = Setup({"threads": 3})  # Leaves a client CPU to each probe.
PROBES = {"4k": (4096, 5000), "256k": (MIB // 4, 400)}  # Request size and rate.
PROBE_VOLUME_COUNT = BACKLOG_VOLUME_COUNT = 16

# Keeps a backlog during its context. The last argument has the options of the shared session's load.
Backlog = Callable[[Request, LocalArray, BenchSession, BenchOptions], contextlib.AbstractContextManager[None]]


def get_database_figures(phase: Json) -> Json:
    streams = phase["database"]
    checkpoint_rate, backup_rate = (streams[name]["bytes_per_second"] / 1e6 for name in ("checkpoints", "backups"))
    return {name: streams[stream]["latency_us"]["p99"] for name, stream in P99_FIGURES.items()} | {
        "bulk_mb_per_s": round(checkpoint_rate + backup_rate),
        "one_backup_mb_per_s": round(backup_rate / max(streams["backups"]["job_count"], 1)),
    }


def define_database_mix(description: str, overrides: BenchOptions) -> Scenario:
    def measure_database_mix(request: Request) -> Iterator[Result]:
        phase = request.run_undisturbed_phase(overrides | {"rate": request.rate // 2}, DATABASE_SETUP)
        yield Result(request.name, phase, get_database_figures(phase))

    return Scenario(description, measure_database_mix)


@contextlib.contextmanager
def keep_load(session: BenchSession, options: BenchOptions) -> Iterator[None]:
    session.start_phase(options | {"duration": "24h"})
    yield
    session.end_phase()


@contextlib.contextmanager
def keep_throttled_backlog(
    request: Request, array: LocalArray, session: BenchSession, load: BenchOptions
) -> Iterator[None]:
    def limit_volumes(bandwidth: str) -> None:
        for name in make_volume_names("backlog", BACKLOG_VOLUME_COUNT):
            array.run_cli("volume", "limit", name, f"--bandwidth={bandwidth}")

    workload: BenchOptions = {"size": MIB, "threads": 8, "sequential": True}
    with request.testbed.open_neighbor(array, "backlog", BACKLOG_VOLUME_COUNT, workload) as backlog:
        limit_volumes("5MB")
        with keep_load(session, load), keep_load(backlog, {"queue-depth": GIB // MIB, "protocol": load["protocol"]}):
            yield
            limit_volumes("0")


@contextlib.contextmanager
def keep_stalled_backlog(
    _request: Request, array: LocalArray, session: BenchSession, load: BenchOptions
) -> Iterator[None]:
    with keep_load(session, load), pause_object_store(array):
        wait_for_write_stall(array, load["rate"])
        yield


def define_isolation(description: str, keep_backlog: Backlog, read_share: float, protocol: str) -> Scenario:
    """Probes on other volumes, as other hosts, run first without and then with the backlog."""

    def measure_isolation(request: Request) -> Iterator[Result]:
        array, session = request.testbed.acquire_array(PROBE_SETUP)
        load = request.make_options({"rate": request.rate // 2, "protocol": protocol})
        cpus = array.read_cluster_file()["client_cpus"]
        with contextlib.ExitStack() as cleanup:
            probes = {}
            for name, (size, _) in PROBES.items():
                workload = {"size": size, "cpus": cpus.pop() if cpus else "none", "protocol": protocol}
                neighbor = request.testbed.open_neighbor(array, f"probe{name}", PROBE_VOLUME_COUNT, workload)
                probes[name] = cleanup.enter_context(neighbor)

            def run_probes() -> dict[str, Json]:
                for name, (_, rate) in PROBES.items():
                    probes[name].start_phase(request.make_options({"rate": rate, "read-share": read_share}))
                return {name: probe.wait_for_report() for name, probe in probes.items()}

            array.wait_for_backlog()
            with keep_load(session, load):
                undisturbed = run_probes()
            with keep_backlog(request, array, session, load):
                for name, phase in run_probes().items():
                    yield Result(f"{request.name}/{name}", phase, compute_p99_ratios(phase, undisturbed[name]))

    return Scenario(description, measure_isolation)


SCENARIOS: dict[str, Scenario] = {}
for suffix, protocol in (("", "nbd"), ("-nvme", "nvme")):
    SCENARIOS |= {
        f"database{suffix}": define_database_mix("the database mix at half of RATE", {"protocol": protocol}),
        f"database-shared{suffix}": define_database_mix(
            "the same, with a volume's streams on one connection", {"protocol": protocol, "shared-connection": True}
        ),
        f"backlog-throttled{suffix}": define_isolation(
            "reads and writes beside 1 GiB queued on volumes limited to 5 MB/s", keep_throttled_backlog, 0.5, protocol
        ),
        f"backlog-stalled{suffix}": define_isolation(
            "reads beside writes that an object store outage has stalled", keep_stalled_backlog, 1, protocol
        ),
    }
