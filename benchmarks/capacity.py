"""Scenarios that run the reference load for a long time, on a fuller array, over HTTPS or on fewer CPUs."""

import statistics
import time
from collections.abc import Iterator

from bench_session import BenchOptions, Json
from bucket import Bucket
from local_array import LocalArray
from performance import TARGET_P99_US
from results import Result, compute_p99_ratios
from scenario import Request, Scenario
from testbed import GIB, Setup

INTERVAL_COUNT = 10
CAPACITY_BYTES = 15 * GIB  # Of the saltmarsh profile at segment width 7. Every width stores the same bytes.
FULL_WORKING_SET = CAPACITY_BYTES * 3 // 4
FILL_75_SETUP = Setup({"working-set": FULL_WORKING_SET})
MAX_QUIET_STOLEN_CPUS = 0.1
NVME: BenchOptions = {"protocol": "nvme"}


def sample_resources(array: LocalArray) -> Json:
    return {
        "memory_mb": array.measure_memory_mb(),
        "disk_mb": round(sum(drive["disk_used_bytes"] for drive in array.get_status()["drives"]) / 1e6),
        "bucket_mb": round(Bucket(array).measure_size() / 1e6),
    }


def measure_endurance(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    session.start_phase(request.make_options())
    start_time = time.monotonic()
    samples = []
    for index in range(INTERVAL_COUNT):
        time.sleep(max(0, start_time + request.duration * (index + 0.5) / INTERVAL_COUNT - time.monotonic()))
        samples.append(sample_resources(array))
    phase = session.wait_for_report()
    figures = {name: [sample[name] for sample in samples] for name in samples[0]}
    p99_values = [second["p99_us"] for second in phase["timeline"]]
    length = -(-len(p99_values) // INTERVAL_COUNT)
    intervals = [p99_values[start:][:length] for start in range(0, len(p99_values), length)]
    figures["median_p99"] = [statistics.median_high(interval) for interval in intervals]
    figures["worst_p99"] = [max(interval) for interval in intervals]
    quiet_seconds = [second for second in phase["timeline"] if (second["stolen_cpus"] or 0) <= MAX_QUIET_STOLEN_CPUS]
    met_count = sum(second["p99_us"] < TARGET_P99_US for second in quiet_seconds)
    shares = {"quiet_seconds": len(quiet_seconds), "share_under_1ms": round(met_count / max(len(quiet_seconds), 1), 3)}
    yield Result(request.name, phase, shares | figures)


def define_steady_state(description: str, setup: Setup, overrides: BenchOptions | None = None) -> Scenario:
    """`ratio` compares p99 with the latest run of fill-53 that had the same server binary and rate."""

    def measure_steady_state(request: Request) -> Iterator[Result]:
        _, session = request.acquire_warm_array(overrides or {}, setup)
        phase = session.run_phase(request.make_options(overrides))
        figures = {"requests_per_gb": round(phase["server"]["object_requests_per_gb"] or 0)}
        references, key = request.testbed.reference_phases, (request.testbed.server_binary, request.rate)
        if setup == Setup():
            references[key] = phase
        elif key in references:
            figures |= compute_p99_ratios(phase, references[key])
        yield Result(request.name, phase, figures)

    return Scenario(description, measure_steady_state)


SCENARIOS = {
    "endurance": Scenario("memory, local disks, bucket and latency in each tenth of the phase", measure_endurance),
    "fill-53": define_steady_state("the reference benchmark after a warm-up", Setup()),
    "fill-75": define_steady_state("fill-53 with live data at 75%", FILL_75_SETUP),
    "fill-80": define_steady_state("fill-53 with live data at 80%", Setup({"working-set": CAPACITY_BYTES * 4 // 5})),
    "fill-53-uniform": define_steady_state("fill-53 with equal volumes", Setup({"skew": 0})),
    "fill-75-uniform": define_steady_state("fill-75 with equal volumes", Setup(FILL_75_SETUP.workload | {"skew": 0})),
    "https": define_steady_state("fill-53 over NVMe/TCP and HTTPS", Setup(up_arguments=["--https"]), NVME),
    "https-fill-75": define_steady_state(
        "fill-75 over NVMe/TCP and HTTPS", Setup(FILL_75_SETUP.workload, up_arguments=["--https"]), NVME
    ),
    **{
        f"{count}-cpus": define_steady_state(f"fill-53 on {count} CPUs in all", Setup(cpu_count=count))
        for count in (24, 20)
    },
}
