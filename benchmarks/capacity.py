"""Scenarios that run the reference load for a long time, or on a fuller or larger array."""

import statistics
import time
from collections.abc import Iterator

from bench_session import Json
from bucket import Bucket
from local_array import LocalArray
from results import Result
from scenario import Request, Scenario
from testbed import GIB, MIB, Setup

INTERVAL_COUNT = 10
CAPACITY_BYTES = 15 * GIB  # Of the saltmarsh profile.
FULL_WORKING_SET = CAPACITY_BYTES * 3 // 4
# The total capacity and memory are those of 14 drives.
HALF_SIZES = {
    "log.device_size": GIB,
    "drive.data_capacity": 768 * MIB,
    "preallocation.local_disk": 768 * MIB,
}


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
    yield Result(request.name, phase, figures)


def define_steady_state(description: str, setup: Setup) -> Scenario:
    """A first phase lets the distribution of garbage converge, which write amplification depends on."""

    def measure_steady_state(request: Request) -> Iterator[Result]:
        _, session = request.testbed.acquire_array(setup)
        session.run_phase(request.make_options())
        phase = session.run_phase(request.make_options())
        yield Result(request.name, phase, {"requests_per_gb": round(phase["server"]["object_requests_per_gb"] or 0)})

    return Scenario(description, measure_steady_state)


SCENARIOS = {
    "endurance": Scenario("memory, local disks, bucket and latency in each tenth of the phase", measure_endurance),
    "fill-53": define_steady_state("the reference benchmark after a warm-up of the same duration", Setup()),
    "fill-75": define_steady_state("fill-53 with live data at 75%", Setup({"working-set": FULL_WORKING_SET})),
    "fill-53-uniform": define_steady_state("fill-53 with equal volumes", Setup({"skew": 0})),
    "fill-75-uniform": define_steady_state(
        "fill-75 with equal volumes", Setup({"working-set": FULL_WORKING_SET, "skew": 0})
    ),
    "4000-volumes": define_steady_state("fill-53 with 4,000 volumes", Setup({"volumes": 4000})),
    "28-drives": define_steady_state(
        "fill-53 with 28 drives of half the size", Setup(sizes=HALF_SIZES, up_arguments=["--drive-count=28"])
    ),
}
