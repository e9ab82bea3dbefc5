"""Scenarios that measure what snapshots cost writes, reads and takeover."""

import functools
import json
import time
from collections.abc import Iterator

from bench_session import BenchOptions, Json
from controller_faults import measure_failover
from local_array import LocalArray
from results import Result, compute_p99_ratios
from scenario import Request, Scenario
from testbed import GIB, MIB, VOLUME_BYTES, VOLUME_COUNT, VOLUME_PREFIX, Setup

# A snapshot keeps 5.6 GiB of the reference load after 10 s. The smaller logs make room for that in memory.
SNAPSHOT_SETUP = Setup(
    sizes={
        "drive.data_capacity": 9 * GIB // 4,
        "preallocation.local_disk": 9 * GIB // 4,
        "preallocation.bucket": 34 * GIB,
        "log.device_size": GIB,
    }
)
KEEP_TWO_SETUP = Setup(
    sizes=SNAPSHOT_SETUP.sizes
    | {"drive.data_capacity": 3 * GIB, "preallocation.local_disk": 3 * GIB, "preallocation.bucket": 45 * GIB}
)
SNAPSHOT_INTERVAL_SECONDS = 10
SNAPSHOTS_PER_VOLUME = 256
VOLUME_SNAPSHOT_COUNT = 50_000
UNTIL_ENDED: BenchOptions = {"duration": "10m"}


def time_cli(array: LocalArray, *arguments: str) -> int:
    """Returns milliseconds."""
    start_time = time.monotonic()
    array.run_cli(*arguments)
    return round((time.monotonic() - start_time) * 1000)


def list_snapshot_names(array: LocalArray, volume: str) -> list[str]:
    snapshots = json.loads(array.run_cli("snapshot", "list", volume, "--json"))
    return [snapshot["name"].partition("@")[2] for snapshot in snapshots]


def delete_array_snapshots(array: LocalArray) -> None:
    for name in list_snapshot_names(array, f"{VOLUME_PREFIX}000"):
        array.run_cli("snapshot", "delete", name)


def measure_scheduled_snapshots(setup: Setup, keep_count: int, request: Request) -> Iterator[Result]:
    array, session = request.acquire_warm_array({}, setup)
    undisturbed = request.run_undisturbed_phase({}, setup)
    yield Result(f"{request.name}/undisturbed", undisturbed)
    session.start_phase(request.make_options())
    deadline = time.monotonic() + request.duration - 1
    array.run_cli(
        "snapshot", "schedule", "periodic", "--all", f"--every={SNAPSHOT_INTERVAL_SECONDS}s", f"--keep={keep_count}"
    )
    names: set[str] = set()
    peak_live_bytes = 0
    while time.monotonic() < deadline:
        time.sleep(1)
        names.update(list_snapshot_names(array, f"{VOLUME_PREFIX}000"))
        peak_live_bytes = max(peak_live_bytes, sum(shard["live_bytes"] for shard in array.get_status()["shards"]))
    phase = session.wait_for_report()
    figures = {"snapshots": len(names), "peak_live_gib": round(peak_live_bytes / GIB, 1)}
    yield Result(request.name, phase, compute_p99_ratios(phase, undisturbed) | figures)
    array.run_cli("snapshot", "unschedule", "periodic")
    delete_array_snapshots(array)


def compare_reads(phase: Json, plain_phase: Json) -> Json:
    return compute_p99_ratios(phase, plain_phase) | {
        "time_ratio": round(plain_phase["achieved_rate"] / phase["achieved_rate"], 2)
    }


def measure_snapshot_reads(request: Request) -> Iterator[Result]:
    """Writes two volumes at the same rate while one of them gets its snapshots, and then reads them alternately."""
    array, _ = request.testbed.acquire_array(SNAPSHOT_SETUP)
    # One shard, so that both have the same worker.
    array.run_cli("volume", "create", "plain000", "versioned000", f"--size={VOLUME_BYTES}", "--group=compared")
    workload: BenchOptions = {"working-set": 16 * MIB}
    with (
        request.testbed.open_neighbor(array, "plain", 1, workload) as plain,
        request.testbed.open_neighbor(array, "versioned", 1, workload) as versioned,
    ):
        for session in (plain, versioned):
            session.start_phase(request.make_options(UNTIL_ENDED | {"rate": 30_000}))
        for index in range(SNAPSHOTS_PER_VOLUME):
            array.run_cli("snapshot", "create", f"version{index}", "versioned000")
        plain.end_phase()
        write_count = versioned.end_phase()["write_latency_us"]["count"]
        # A snapshot flushes the write buffer.
        array.run_cli("snapshot", "create", "flush", "versioned000")
        array.run_cli("snapshot", "delete", "flush")
        time.sleep(5)
        for queue_depth in (1, 64) * 3:
            options = request.make_options({"read-share": 1, "queue-depth": queue_depth})
            plain_phase, phase = plain.run_phase(options), versioned.run_phase(options)
            yield Result(f"{request.name}/plain", plain_phase)
            yield Result(request.name, phase, compare_reads(phase, plain_phase) | {"writes": write_count})


def measure_many_snapshots(request: Request) -> Iterator[Result]:
    def run_failover(suffix: str) -> Iterator[Result]:
        for result in measure_failover(request, SNAPSHOT_SETUP):
            yield Result(f"{request.name}/{suffix}", result.phase, result.figures)

    yield from run_failover("before")
    array, session = request.testbed.acquire_array(SNAPSHOT_SETUP)
    session.start_phase(request.make_options(UNTIL_ENDED | {"rate": request.rate // 10}))
    names = [f"point{index}" for index in range(VOLUME_SNAPSHOT_COUNT // VOLUME_COUNT)]
    figures = {
        "max_snapshot_ms": max(time_cli(array, "snapshot", "create", name, "--all") for name in names),
        "clone_ms": time_cli(array, "volume", "clone", f"{VOLUME_PREFIX}000@{names[0]}", "clone000"),
    }
    array.run_cli("snapshot", "create", "target", "clone000")
    figures["rollback_ms"] = time_cli(array, "volume", "rollback", "clone000@target")
    yield Result(f"{request.name}/creation", session.end_phase(), figures)
    yield from run_failover("after")
    request.testbed.acquire_array(SNAPSHOT_SETUP)
    array.delete_volumes("clone", 1)
    delete_array_snapshots(array)


SCENARIOS = {
    "snapshots": Scenario(
        "a snapshot of all volumes every 10 s replaces the last one",
        functools.partial(measure_scheduled_snapshots, SNAPSHOT_SETUP, 1),
    ),
    "snapshots-keep-2": Scenario(
        "a snapshot of all volumes every 10 s, keeping two, on 3 GiB local disks",
        functools.partial(measure_scheduled_snapshots, KEEP_TWO_SETUP, 2),
    ),
    "snapshot-reads": Scenario("reads of a volume with 256 snapshots, and of one without", measure_snapshot_reads),
    "snapshot-failover": Scenario("failover before and after 50,000 volume snapshots", measure_many_snapshots),
}
