"""Scenarios that show how cost grows with drives, volumes, hosts and the block map, and what a write costs a node."""

import collections
import contextlib
import re
from collections.abc import Iterator

from bench_session import BenchOptions
from capacity import define_steady_state
from devices import run_command
from drive_faults import DRIVE, SECOND_DRIVE
from local_array import LocalArray
from performance import PEAK_QUEUE_DEPTH
from results import Result
from scenario import Request, Scenario
from testbed import GIB, MIB, Setup

HOST_COUNT, HOSTS_PER_SESSION, HOST_CPU_COUNT = 400, 25, 64
# About 6% of the reference working set's map, and less after the cache's overhead.
COLD_MAP_SETUP = Setup(up_arguments=["--set=controller.map_cache_size=1MiB"])
SLOW_LOG_SETTING = "--set=injection.log_bandwidth=40MB"


def make_drive_setup(drive_count: int, *up_arguments: str) -> Setup:
    """The total capacity and memory are those of 14 drives."""
    sizes = {"log.device_size": 2 * GIB, "drive.data_capacity": 1536 * MIB, "preallocation.local_disk": 1536 * MIB}
    return Setup(
        sizes={key: size * 14 // drive_count for key, size in sizes.items()},
        up_arguments=[f"--drive-count={drive_count}", *up_arguments],
    )


def define_drive_bound_peak(drive_count: int) -> Scenario:
    def measure_peak(request: Request) -> Iterator[Result]:
        setup = make_drive_setup(drive_count, SLOW_LOG_SETTING)
        setup.workload = {"working-set": 2 * GIB}  # The prefill is as slow as the phase.
        yield Result(request.name, request.run_undisturbed_phase({"queue-depth": PEAK_QUEUE_DEPTH}, setup))

    return Scenario(f"a closed loop on {drive_count} drives whose logs, at 40 MB/s, are the limit", measure_peak)


def measure_cold_map(request: Request, lost_drives: tuple[str, ...] = ()) -> Iterator[Result]:
    array, session = request.acquire_warm_array({}, COLD_MAP_SETUP)
    if lost_drives:
        array.kill_nodes(*lost_drives)
        array.wait_for_backlog()
    with array.measure_counters("controller") as counters:
        phase = session.run_phase(request.make_options({"read-share": 0.7}))
    miss_ratio = counters["store_map_reads_total"] / phase["read_latency_us"]["count"]
    yield Result(request.name, phase, {"map_reads_per_read": round(miss_ratio, 2)})


def measure_hosts(request: Request) -> Iterator[Result]:
    """Each load thread is a host with one volume, which it writes and reads through both controllers."""
    array, _ = request.testbed.acquire_array()
    limit = re.search(r"--nr-io-queues=(\d+)", array.run_cli("host", "connect-command"))
    queue_count = int(limit[1]) if limit else HOST_CPU_COUNT
    workload: BenchOptions = {"protocol": "nvme", "path": "both", "nvme-queues": queue_count}
    workload |= {"threads": HOSTS_PER_SESSION, "working-set": 16 * MIB, "skew": 0}
    connected_count = 0
    with contextlib.ExitStack() as sessions, contextlib.suppress(SystemExit):
        while connected_count < HOST_COUNT:
            prefix = f"host{connected_count}-"
            sessions.enter_context(request.testbed.open_neighbor(array, prefix, HOSTS_PER_SESSION, workload))
            connected_count += HOSTS_PER_SESSION
    yield Result(request.name, figures={"connected_hosts": connected_count, "requested_queues": queue_count})


def count_network_bytes(array: LocalArray) -> collections.Counter[str]:
    """Returns the payload bytes of the nodes' open TCP connections, by ROLE_sent and ROLE_received."""
    roles = {node["pid"]: node["role"] for node in array.read_cluster_file()["nodes"]}
    totals: collections.Counter[str] = collections.Counter()
    for line in run_command("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline").splitlines():
        if (owner := re.search(r"pid=(\d+)", line)) and int(owner[1]) in roles:
            for direction, size in re.findall(r"bytes_(sent|received):(\d+)", line):
                totals[f"{roles[int(owner[1])]}_{direction}"] += int(size)
    return totals


def define_traffic(description: str, setup: Setup) -> Scenario:
    def measure_traffic(request: Request) -> Iterator[Result]:
        array, session = request.acquire_warm_array({}, setup)
        initial_bytes = count_network_bytes(array)
        with array.measure_counters("drive") as counters:
            phase = session.run_phase(request.make_options())
        totals = {
            **(count_network_bytes(array) - initial_bytes),
            "log_bytes": counters["drive_log_written_bytes_total"],
        }
        write_count = phase["write_latency_us"]["count"] - phase["unsent_count"]
        figures = {name: round(total / write_count) for name, total in sorted(totals.items())}
        log_write_ratio = round(counters["drive_log_writes_total"] / write_count, 2)
        yield Result(request.name, phase, figures | {"log_writes": log_write_ratio})

    return Scenario(description, measure_traffic)


SCENARIOS = {
    "traffic": define_traffic("network bytes by role, log bytes and log writes, per write", Setup()),
    "traffic-compressible": define_traffic("traffic with data that compresses 2:1", Setup({"compressible": True})),
    "4000-volumes": define_steady_state("fill-53 with 4,000 volumes", Setup({"volumes": 4000})),
    **{
        f"{count}-drives": define_steady_state(f"fill-53 with {count} smaller drives", make_drive_setup(count))
        for count in (28, 56)
    },
    **{f"drive-bound-{count}": define_drive_bound_peak(count) for count in (14, 28, 56)},
    **{
        f"log-latency-{latency}": define_steady_state(
            f"fill-53 with a log device of {latency} us",
            Setup(up_arguments=[f"--set=injection.log_latency={latency}us"]),
        )
        for latency in (100, 200, 300, 400, 500, 700, 1000)
    },
    "400-hosts": Scenario("NVMe hosts with 64 CPUs connect, 25 at a time, until some are refused", measure_hosts),
    "cold-map": Scenario("70% reads with a block map as cold as at 120 TB", measure_cold_map),
    "cold-map-degraded": Scenario(
        "cold-map with two dead drives", lambda request: measure_cold_map(request, (DRIVE, SECOND_DRIVE))
    ),
}
