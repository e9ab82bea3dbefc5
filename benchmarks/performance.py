"""Scenarios that change the load of the reference benchmark."""

import os
import subprocess
import time
from collections.abc import Iterator

from bench_session import BenchOptions
from results import Result
from scenario import Request, Scenario
from testbed import GIB, MIB, NEIGHBOR_WORKLOAD, VOLUME_BYTES, VOLUME_COUNT, Setup

TARGET_P99_US = 1000
RATE_STEP = 50_000
PEAK_QUEUE_DEPTH = 2048
RECOVERY_SECONDS = 8
SEND_GRACE_SECONDS = 1  # A load generator that is behind its schedule goes on sending for this long.
MAX_SUSTAINED_TREND_SHARE = 0.01  # Of the written bytes. A smaller slope of unflushed bytes is noise.
DEPTH_1: BenchOptions = {"queue-depth": 1, "active-volumes": 1}


def define_phases(description: str, *phases: BenchOptions) -> Scenario:
    def measure_phases(request: Request) -> Iterator[Result]:
        for overrides in phases:
            yield Result(request.name, request.run_undisturbed_phase(overrides))

    return Scenario(description, measure_phases)


def measure_highest_rate(request: Request) -> Iterator[Result]:
    """Steps up from the rate until the target is missed, or down until it is met, and then takes a half step back."""

    def measure_rate(rate: int) -> tuple[Result, bool]:
        phase = request.run_undisturbed_phase({"rate": rate})
        max_trend = MAX_SUSTAINED_TREND_SHARE * phase["bytes_per_second"]
        is_sustained = (phase["unflushed_bytes_per_second"] or 0) <= max_trend
        is_met = is_sustained and phase["write_latency_us"]["p99"] < TARGET_P99_US
        return Result(request.name, phase, {"met": int(is_met)}), is_met

    rate = request.rate
    result, is_first_met = measure_rate(rate)
    yield result
    step = RATE_STEP if is_first_met else -RATE_STEP
    while (rate := rate + step) > 0:
        result, is_met = measure_rate(rate)
        yield result
        if is_met != is_first_met:
            yield measure_rate(rate - step // 2)[0]
            return


def measure_sector_writes(request: Request) -> Iterator[Result]:
    array, _ = request.testbed.acquire_array()
    cpu = max(os.sched_getaffinity(0))  # The threads of the shared session poll on the client CPUs.
    with request.testbed.open_neighbor(
        array, "sector", 1, {"size": 512, "working-set": 64 * MIB, "cpus": cpu}
    ) as session:
        yield Result(request.name, session.run_phase(request.make_options(DEPTH_1)))


def measure_bulk_neighbors(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    with (
        request.testbed.open_neighbor(array, "backup", 4, {"size": MIB, "sequential": True}) as backup,
        request.testbed.open_neighbor(array, "checkpoint", 4, {"size": MIB // 4, "sequential": True}) as checkpoint,
    ):
        array.wait_for_backlog()
        backup.start_phase(request.make_options({"rate": 200, "read-share": 1}))
        checkpoint.start_phase(request.make_options({"rate": 400}))
        phase = session.run_phase(request.make_options())
        figures = {
            "backup_p99": backup.wait_for_report()["read_latency_us"]["p99"],
            "checkpoint_p99": checkpoint.wait_for_report()["write_latency_us"]["p99"],
        }
        yield Result(request.name, phase, figures)


def measure_overload(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    peak = session.run_phase(request.make_options({"queue-depth": PEAK_QUEUE_DEPTH}))
    yield Result(f"{request.name}/peak", peak)
    initial_memory_mb = array.measure_memory_mb()
    # Both phases are queued, so that the second starts as soon as the backlog of the first has been answered.
    session.start_phase(request.make_options() | {"rate": 2 * peak["achieved_rate"]})
    session.start_phase(request.make_options({"duration": f"{RECOVERY_SECONDS}s"}))
    overloaded = session.wait_for_report()
    figures = {
        "share_of_peak": round(overloaded["achieved_rate"] / peak["achieved_rate"], 2),
        "memory_growth_mb": array.measure_memory_mb() - initial_memory_mb,
    }
    yield Result(request.name, overloaded, figures)
    recovering = session.wait_for_report()
    overload_seconds = request.duration + (SEND_GRACE_SECONDS if overloaded["unsent_count"] else 0)
    figures = {
        "drain_s": round(recovering["start_unix_time"] - overloaded["start_unix_time"] - overload_seconds, 1),
        "p99_by_second": [second["p99_us"] for second in recovering["timeline"]],
    }
    yield Result(f"{request.name}/recovery", recovering, figures)


def time_command(*command: str) -> float:
    """Returns milliseconds."""
    start_time = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return round((time.monotonic() - start_time) * 1000)


def measure_discard(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    controller = array.get_status()["controllers"][0]
    url = f"nbd://{controller['host']}:{controller['nbd_port']}/sparse000"
    discards = [f"--cmd=discard {start} {min(GIB, VOLUME_BYTES - start)}" for start in range(0, VOLUME_BYTES, GIB)]
    request.testbed.verify_data(
        request.testbed.start_bench(array, NEIGHBOR_WORKLOAD | {"prefix": "sparse", "volumes": 1})
    )
    array.wait_for_backlog()
    session.start_phase(request.make_options())
    time.sleep(1)
    figures = {
        "block_status_ms": time_command("nbdinfo", "--map", url),
        "discard_ms": time_command("qemu-io", "--format=raw", *discards, url),
        "empty_block_status_ms": time_command("nbdinfo", "--map", url),
    }
    yield Result(request.name, session.wait_for_report(), figures)
    array.delete_volumes("sparse", 1)


def measure_zeroing(request: Request) -> Iterator[Result]:
    _, session = request.testbed.acquire_array()
    yield Result(request.name, session.run_phase(request.make_options({"zero-share": 0.5})))
    request.testbed.release_array()  # It now has less live data than the reference benchmark.


def measure_administration(request: Request) -> Iterator[Result]:
    array, _ = request.testbed.acquire_array()
    figures = {"start_s": round(array.start_seconds, 2)}
    start_time = time.monotonic()
    array.create_volumes("empty", VOLUME_COUNT, VOLUME_BYTES)
    figures["create_volumes_s"] = round(time.monotonic() - start_time, 2)
    array.run_cli("cluster", "down")
    array.start_nodes()
    yield Result(request.name, figures=figures | {"restart_s": round(array.start_seconds, 2)})
    request.testbed.release_array()


def define_size(size: int, is_sequential: bool) -> Scenario:
    setup = Setup({"size": size, "working-set": min(8 * GIB, size * 2**21), "sequential": is_sequential or None})
    queue_depth = min(PEAK_QUEUE_DEPTH, 128 * MIB // size)

    def measure_size(request: Request) -> Iterator[Result]:
        for operation, read_share in (("write", 0), ("read", 1)):
            phase = request.run_undisturbed_phase({"queue-depth": queue_depth, "read-share": read_share}, setup)
            yield Result(f"{request.name}/{operation}", phase, {"mb_per_s": round(phase["bytes_per_second"] / 1e6)})

    return Scenario(f"closed loops of {size}-byte writes, and then reads", measure_size)


SIZES = {"512": 512, "4k": 4096, "16k": 16384, "64k": 65536, "256k": MIB // 4, "1m": MIB, "4m": 4 * MIB}
SCENARIOS = {
    "reference": define_phases("the reference benchmark", {}),
    "curve": define_phases(
        "one phase at each of 50,000 to 500,000 writes/s", *({"rate": step * RATE_STEP} for step in range(1, 11))
    ),
    "highest-rate": Scenario(
        "searches from RATE for the highest sustained rate with p99 under 1 ms", measure_highest_rate
    ),
    "nvme": define_phases("over NVMe/TCP", {"protocol": "nvme"}),
    "forwarded": define_phases("through the controller that is not the owner", {"path": "peer"}),
    "peak": define_phases("closed loops", {"queue-depth": PEAK_QUEUE_DEPTH}, {"queue-depth": 4 * PEAK_QUEUE_DEPTH}),
    "nvme-peak": define_phases("a closed loop over NVMe/TCP", {"protocol": "nvme", "queue-depth": PEAK_QUEUE_DEPTH}),
    "depth-1": define_phases("queue depth 1", DEPTH_1),
    "depth-1-sector": Scenario("queue depth 1, 512 bytes", measure_sector_writes),
    "depth-1-rewrite": define_phases("queue depth 1, one block", DEPTH_1 | {"repeat-share": 1}),
    "one-volume": define_phases(
        "one volume at 30,000 to 100,000 writes/s",
        *({"active-volumes": 1, "rate": rate} for rate in (30_000, 60_000, 100_000)),
    ),
    "read-mix": define_phases("70% reads", {"read-share": 0.7}),
    "bulk-neighbors": Scenario("beside 200 MiB/s of 1 MiB reads, 100 MiB/s of 256 KiB writes", measure_bulk_neighbors),
    "overload": Scenario("the closed-loop peak, then twice that rate, then RATE", measure_overload),
    "discard": Scenario("beside block status and discard of a 300 GB volume with 65,536 extents", measure_discard),
    "zeroing": Scenario("half of the requests zero their block", measure_zeroing),
    "administration": Scenario("the time to start the array, create 400 volumes and restart", measure_administration),
    **{f"random-{name}": define_size(size, False) for name, size in SIZES.items()},
    **{f"sequential-{name}": define_size(size, True) for name, size in SIZES.items()},
}
