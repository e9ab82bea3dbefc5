"""Scenarios in which a controller is dead, fails or returns."""

import contextlib
import dataclasses
import math
import re
import signal
import time
from collections.abc import Iterator
from datetime import datetime

from bench_session import BenchOptions, BenchSession, Json
from local_array import OBJECT_STORE, LocalArray
from results import Result
from scenario import EventLog, Request, Scenario
from store_faults import accumulate_garbage, get_stored_share, get_unflushed_bytes
from testbed import BLOCK_BYTES, GIB, Setup

FAILED_CONTROLLER, SURVIVOR = "controller-0", "controller-1"
UNDISTURBED_SECONDS = 3
RECOVERY_SECONDS = 3  # After a failure, the full rate is expected from this time on.
MIN_STORE_PAUSE_SECONDS = 4.2  # After the failure.
MAX_STORE_PAUSE_SECONDS = 10  # The time within which the replay must end.
UNTHROTTLED_LOG_SHARE = 0.8
BACKLOG_BYTES = 8 * 10**9
MAX_BACKLOG_PHASE_COUNT = 8
TAKEOVER_SETUP = Setup(
    workload={"timeout": "25s"},  # Ends the run if the array cannot hold the backlog.
    # The logs hold the backlog and about 5 s of the load. The heap is the default for a controller on its own machine.
    # The profile's preallocation.bucket would not fit in 128 GiB beside these logs.
    sizes={
        "log.device_size": 13 * GIB // 4,
        "preallocation.controller_memory": 7 * GIB,
        "preallocation.bucket": 23 * GIB,
    },
)
# A longer pause fills the logs, so writes need the default timeout.
PAUSED_TAKEOVER_SETUP = dataclasses.replace(TAKEOVER_SETUP, workload={})


def is_taken_over(status: Json) -> bool:
    return bool(status["controllers"][1]["shard_count"] == len(status["shards"]))


def is_replayed(status: Json) -> bool:
    return is_taken_over(status) and status["controllers"][1]["replay_remaining_bytes"] == 0


def make_result(request: Request, phase: Json, events: EventLog, figures: Json) -> Result:
    stall_ms = round(phase["longest_stall_seconds"] * 1000)
    return Result(request.name, phase, {"stall_ms": stall_ms, **figures, **events.get_figures(phase)})


def measure_one_controller(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array()
    array.kill_nodes(FAILED_CONTROLLER)
    array.wait_for_status(is_replayed)
    array.wait_for_backlog()
    yield Result(request.name, session.run_phase(request.make_options()))


def wait_for_replay(array: LocalArray, events: EventLog, failure_time: float) -> Json:
    array.wait_for_status(is_replayed)
    return {"replay_s": round(events.record_event("replayed") - failure_time, 1)}


def get_recovery_figures(phase: Json, failure_time: float) -> Json:
    """Describes the worst whole seconds that start RECOVERY_SECONDS or more after the failure."""
    first_index = math.ceil(failure_time + RECOVERY_SECONDS - phase["start_unix_time"])
    seconds = phase["timeline"][: int(phase["duration_seconds"])][first_index:]
    return {
        "rate_after_3s": min((second["reply_count"] for second in seconds), default=None),
        "p99_after_3s": max((second["p99_us"] for second in seconds), default=None),
    }


def run_failover(
    request: Request, array: LocalArray, session: BenchSession, condition: contextlib.AbstractContextManager[None]
) -> Result:
    """`condition` holds from the start of the phase until the replay has ended."""
    events = EventLog()
    with condition:
        session.start_phase(request.make_options({"multipath": True}))
        time.sleep(UNDISTURBED_SECONDS)
        array.signal_nodes(signal.SIGKILL, FAILED_CONTROLLER)
        failure_time = events.record_event("killed")
        array.wait_for_status(is_taken_over)
        figures = {"takeover_s": round(time.time() - failure_time, 1)} | wait_for_replay(array, events, failure_time)
    phase = session.wait_for_report()
    return make_result(request, phase, events, figures | get_recovery_figures(phase, failure_time))


def measure_failover(request: Request, setup: Setup = Setup()) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(setup)
    yield run_failover(request, array, session, contextlib.nullcontext())


def measure_failback(request: Request, setup: Setup = Setup()) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(setup)
    array.kill_nodes(FAILED_CONTROLLER)
    events = EventLog()
    session.start_phase(request.make_options({"path": "controller-1"}))
    time.sleep(UNDISTURBED_SECONDS)
    events.record_event("started")
    array.restart_nodes(FAILED_CONTROLLER)
    events.record_event("healthy")
    yield make_result(request, session.wait_for_report(), events, {})


def are_logs_nearly_full(status: Json) -> bool:
    drives = [drive for drive in status["drives"] if drive["state"] == "up"]
    return any(drive["log_used_bytes"] >= UNTHROTTLED_LOG_SHARE * drive["log_capacity_bytes"] for drive in drives)


def get_backlog_bytes(array: LocalArray) -> int:
    return int(array.get_status()["controllers"][0]["unflushed_bytes"])


def build_backlog(array: LocalArray, session: BenchSession, size: float, options: BenchOptions) -> None:
    """Sends the load to the volumes of FAILED_CONTROLLER alone, until it has `size` unflushed bytes."""
    for _ in range(MAX_BACKLOG_PHASE_COUNT):
        if (missing_bytes := size - get_backlog_bytes(array)) <= 0:
            return
        seconds = missing_bytes / BLOCK_BYTES / options["rate"] + 0.1
        session.run_phase(options | {"active-owner": FAILED_CONTROLLER, "duration": f"{seconds:.3f}s"})
    raise SystemExit(f"{FAILED_CONTROLLER} has {get_backlog_bytes(array)} unflushed bytes, expected {size:.0f}")


def observe_paused_replay(array: LocalArray, events: EventLog, failure_time: float) -> Json:
    """Without flush, the replay ends only if the backlog fits in controller.write_buffer_size."""
    is_finished = array.poll_status(is_replayed, MAX_STORE_PAUSE_SECONDS)
    figures = wait_for_replay(array, events, failure_time) if is_finished else {}
    array.poll_status(are_logs_nearly_full, failure_time + MAX_STORE_PAUSE_SECONDS - time.time())
    time.sleep(max(0, failure_time + MIN_STORE_PAUSE_SECONDS - time.time()))
    return figures | {"left_in_log_gb": round(array.get_status()["controllers"][1]["replay_remaining_bytes"] / 1e9, 1)}


def read_index_time(array: LocalArray) -> float:
    """Returns the Unix time from which the survivor could serve a read of any recovered record."""
    log = (array.directory / "logs" / f"{SURVIVOR}.log").read_text()
    return datetime.fromisoformat(re.findall(r"(?m)^(\S+) .* indexed \d+ recovered records", log)[-1]).timestamp()


def wait_for_inherited_flush(array: LocalArray, events: EventLog, failure_time: float) -> Json:
    def is_inherited_log_flushed(status: Json) -> bool:
        return not any("inherited at takeover" in problem["description"] for problem in status["problems"])

    array.wait_for_status(is_inherited_log_flushed)
    return {"flushed_s": round(events.record_event("flushed") - failure_time, 1)}


def define_takeover(
    description: str,
    signal_number: int,
    lost_drives: tuple[str, ...] = (),
    is_store_paused: bool = False,
    setup: Setup = TAKEOVER_SETUP,
) -> Scenario:
    def measure_takeover(request: Request) -> Iterator[Result]:
        array, session = request.acquire_warm_array({}, setup)
        options = request.make_options({"multipath": True})
        backlog_bytes = BACKLOG_BYTES * request.testbed.scale
        accumulate_garbage(request, array, session)
        array.signal_nodes(signal.SIGSTOP, OBJECT_STORE)
        figures: Json = {"stored_share": round(get_stored_share(array.get_status()), 2)}
        # The controller gets about half of the load in the second before it fails.
        build_backlog(array, session, backlog_bytes - 0.3 * options["rate"] * BLOCK_BYTES, options)
        events = EventLog()
        session.start_phase(options | {"duration": "24h"})
        time.sleep(0.9)
        figures |= {"unflushed_gb": round(get_backlog_bytes(array) / 1e9, 1)}
        array.signal_nodes(signal.SIGKILL, *lost_drives)
        array.signal_nodes(signal_number, FAILED_CONTROLLER)
        failure_time = events.record_event("failed")
        if is_store_paused:
            figures |= observe_paused_replay(array, events, failure_time)
            figures["paused_s"] = round(time.time() - failure_time, 1)
        array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
        events.record_event("resumed")
        if "replay_s" not in figures:
            figures |= wait_for_replay(array, events, failure_time)
        figures |= wait_for_inherited_flush(array, events, failure_time)
        is_caught_up = array.poll_status(
            lambda status: get_unflushed_bytes(status) <= backlog_bytes / 10,
            failure_time + request.duration - time.time(),
        )
        figures["catch_up_s"] = round(events.record_event("caught-up") - failure_time, 1) if is_caught_up else None
        phase = session.end_phase()
        figures["readable_s"] = round(read_index_time(array) - failure_time, 2)
        yield make_result(request, phase, events, figures | get_recovery_figures(phase, failure_time))
        array.run_cli("cluster", "stop-node", FAILED_CONTROLLER)

    return Scenario(description, measure_takeover)


SCENARIOS = {
    "one-controller": Scenario("controller-0 is dead", measure_one_controller),
    "failover": Scenario("controller-0 is killed under the reference load", measure_failover),
    "failback": Scenario("controller-0 takes its shards back; the load stays on controller-1", measure_failback),
    "controller-killed": define_takeover("SIGKILL with 8 GB unflushed", signal.SIGKILL),
    "controller-paused": define_takeover("SIGSTOP with 8 GB unflushed", signal.SIGSTOP),
    "controller-and-drives": define_takeover(
        "controller-killed, with two drives of a drive group", signal.SIGKILL, lost_drives=("drive-00", "drive-01")
    ),
    "controller-and-store": define_takeover(
        "controller-killed; the bucket stays paused until the replay ends and the logs are 80% full, or for 10 s",
        signal.SIGKILL,
        is_store_paused=True,
        setup=PAUSED_TAKEOVER_SETUP,
    ),
}
