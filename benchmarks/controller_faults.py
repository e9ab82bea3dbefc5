"""Scenarios in which a controller is dead, fails or returns."""

import signal
import time
from collections.abc import Iterator

from bench_session import BenchOptions, Json
from results import Result
from scenario import EventLog, Request, Scenario
from testbed import GIB, MIB, VOLUME_BYTES, VOLUME_COUNT, VOLUME_PREFIX, Setup

FAILED_CONTROLLER = "controller-0"
OBJECT_STORE = "object-store"
UNDISTURBED_SECONDS = 3
TAKEOVER_SETUP = Setup(
    workload={"owned-by": FAILED_CONTROLLER, "working-set": 8 * 10**9, "skew": 0},
    sizes={
        "controller.write_buffer_size": 16 * GIB,
        "preallocation.controller_memory": 10 * GIB,
        "log.device_size": 3 * GIB,
        "drive.data_capacity": 1536 * MIB,
    },
)
CHECKED_HISTORY: BenchOptions = {
    "check-history": True,
    "multipath": True,
    "path": "owner",
    "read-share": 0,
    "repeat-share": 0,
}


def is_replayed(status: Json) -> bool:
    survivor = status["controllers"][1]
    return bool(survivor["shard_count"] == len(status["shards"]) and survivor["replay_remaining_bytes"] == 0)


def make_result(request: Request, phase: Json, events: EventLog, figures: Json) -> Result:
    stall_ms = round(phase["longest_stall_seconds"] * 1000)
    return Result(request.name, phase, {"stall_ms": stall_ms, **figures, **events.get_figures(phase)})


def measure_one_controller(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    array.kill_nodes(FAILED_CONTROLLER)
    array.wait_for_status(is_replayed)
    array.wait_for_backlog()
    yield Result(request.name, session.run_phase(request.make_options()))
    array.restart_nodes(FAILED_CONTROLLER)


def measure_failover(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    events = EventLog()
    session.start_phase(request.make_options({"multipath": True}))
    time.sleep(UNDISTURBED_SECONDS)
    array.signal_nodes(signal.SIGKILL, FAILED_CONTROLLER)
    events.record_event("killed")
    array.wait_for_status(is_replayed)
    events.record_event("replayed")
    yield make_result(request, session.wait_for_report(), events, {})
    array.restart_nodes(FAILED_CONTROLLER)


def measure_failback(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    array.kill_nodes(FAILED_CONTROLLER)
    events = EventLog()
    session.start_phase(request.make_options({"path": "controller-1"}))
    time.sleep(UNDISTURBED_SECONDS)
    events.record_event("started")
    array.restart_nodes(FAILED_CONTROLLER)
    events.record_event("healthy")
    yield make_result(request, session.wait_for_report(), events, {})


def define_takeover(
    description: str, signal_number: int, lost_drives: tuple[str, ...] = (), is_store_paused: bool = False
) -> Scenario:
    """The object store is paused during the prefill, so that all of it is unflushed when the controller fails."""

    def measure_takeover(request: Request) -> Iterator[Result]:
        array = request.testbed.create_array(TAKEOVER_SETUP)
        array.create_volumes(VOLUME_PREFIX, VOLUME_COUNT, VOLUME_BYTES)
        array.signal_nodes(signal.SIGSTOP, OBJECT_STORE)
        session = request.testbed.start_bench(array, TAKEOVER_SETUP.workload | CHECKED_HISTORY)
        events = EventLog()
        session.start_phase(request.make_options({"read-share": 0.1 if is_store_paused else 0}))
        time.sleep(1)
        unflushed_bytes = array.get_status()["controllers"][0]["unflushed_bytes"]
        array.signal_nodes(signal.SIGKILL, *lost_drives)
        array.signal_nodes(signal_number, FAILED_CONTROLLER)
        failure_time = events.record_event("failed")
        if not is_store_paused:
            array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
        array.wait_for_status(is_replayed)
        replay_seconds = events.record_event("replayed") - failure_time
        array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
        figures = {"unflushed_gb": round(unflushed_bytes / 1e9, 1), "replay_s": round(replay_seconds, 1)}
        yield make_result(request, session.wait_for_report(), events, figures)
        request.testbed.verify_data(session)

    return Scenario(description, measure_takeover)


SCENARIOS = {
    "one-controller": Scenario("controller-0 is dead", measure_one_controller),
    "failover": Scenario("controller-0 is killed under the reference load", measure_failover),
    "failback": Scenario("controller-0 takes its shards back; the load stays on controller-1", measure_failback),
    "controller-killed": define_takeover("SIGKILL with 8 GB unflushed", signal.SIGKILL),
    "controller-paused": define_takeover("SIGSTOP with 8 GB unflushed", signal.SIGSTOP),
    "controller-and-drives": define_takeover(
        "controller-killed, and two drives of a group die too", signal.SIGKILL, lost_drives=("drive-00", "drive-01")
    ),
    "controller-and-store": define_takeover(
        "controller-killed with 10% reads; the object store stays paused", signal.SIGKILL, is_store_paused=True
    ),
}
