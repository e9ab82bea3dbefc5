"""Scenarios with the strip count and the log devices of a production array."""

import dataclasses
import signal
import time
from collections.abc import Callable, Iterator

from capacity import define_steady_state
from controller_faults import UNDISTURBED_SECONDS, Takeover, make_result
from controller_faults import measure_failback, measure_failover
from local_array import OBJECT_STORE, is_healthy
from results import Result
from scenario import EventLog, Request, Scenario
from testbed import BLOCK_BYTES, Setup

STRIPS_PER_DRIVE = 950_000  # 8 TB in strips of 8 MiB.
MANY_STRIPS_RATE = 2000
MANY_STRIPS_SETTINGS = [
    "injection.flush_block_count=1",
    "store.strip_size=64KiB",
    "drive.data_capacity=1TiB",  # No collection pass is urgent.
    "log.device_size=128MiB",  # The prefill then waits for flush.
    *(f"preallocation.{key}=0" for key in ("controller_memory", "drive_memory", "local_disk", "bucket")),
]
# Each block becomes a segment, with one strip on every drive. A compressed block keeps that strip within one page.
MANY_STRIPS_SETUP = Setup(
    {"working-set": STRIPS_PER_DRIVE * BLOCK_BYTES, "skew": 0, "compressible": True, "timeout": "10m"},
    up_arguments=["--drive-count=7", *(f"--set={setting}" for setting in MANY_STRIPS_SETTINGS)],
)
FLUSH_TIMEOUT_SECONDS = 900

# AWS states a mean under 500 us for io2. The limits are those of EBS on an i3en.6xlarge.
IO2_MODEL = {"latency": "400us", "jitter": "60us", "iops": "20000", "bandwidth": "594MB"}
IO2_ARGUMENTS = [f"--set=injection.log_{key}={value}" for key, value in IO2_MODEL.items()]


def measure_power_cut(request: Request, setup: Setup) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(setup)
    events = EventLog()
    session.start_phase(request.make_options({"multipath": True, "duration": "24h"}))
    time.sleep(UNDISTURBED_SECONDS)
    names = [name for name in array.get_pids() if name != OBJECT_STORE]
    array.signal_nodes(signal.SIGKILL, *names)
    events.record_event("killed")
    for name in names:
        array.run_cli("cluster", "stop-node", name)  # Waits for the exit.
    start_time = events.record_event("started")
    array.start_nodes()
    array.wait_for_status(is_healthy, timeout=300)
    figures = {"healthy_s": round(events.record_event("healthy") - start_time, 1)}
    yield make_result(request, session.end_phase(), events, figures)


def measure_many_strips(request: Request) -> Iterator[Result]:
    """--scale reduces the strip count, but not the rate."""
    array, _ = request.testbed.acquire_array(MANY_STRIPS_SETUP)
    array.wait_for_status(
        lambda status: not any(node["unflushed_bytes"] for node in status["controllers"]), FLUSH_TIMEOUT_SECONDS
    )
    # Without preallocation, the stand-in stores each object as a file.
    strip_count = sum(1 for _ in array.directory.rglob("*+strips+0000+*"))
    yield Result(request.name, figures={"strips_per_drive": strip_count})
    rate = round(MANY_STRIPS_RATE / request.testbed.scale)
    for name, measure in STRIP_FAULTS.items():
        yield from measure(dataclasses.replace(request, name=f"{request.name}-{name}", rate=rate), MANY_STRIPS_SETUP)


STRIP_FAULTS: dict[str, Callable[[Request, Setup], Iterator[Result]]] = {
    "failover": measure_failover,
    "failback": measure_failback,
    "power-cut": measure_power_cut,
}
SCENARIOS = {
    "many-strips": Scenario(
        "failover, failback and a power cut with 950,000 strips per drive, at 2,000 writes/s", measure_many_strips
    ),
    "io2": define_steady_state("fill-53 with log devices like io2 volumes", Setup(up_arguments=IO2_ARGUMENTS)),
    "io2-controller-killed": Scenario(
        "controller-killed with those devices",
        Takeover(up_arguments=tuple(IO2_ARGUMENTS)).measure_takeover,
    ),
}
