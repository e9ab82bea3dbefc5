"""Scenarios in which a controller is dead, fails or returns."""

import contextlib
import dataclasses
import functools
import math
import re
import signal
import time
from collections.abc import Iterator
from datetime import datetime

from bench_session import BenchOptions, BenchSession, Json
from devices import prepare_log_files
from local_array import OBJECT_STORE, LocalArray
from results import Result
from scenario import EventLog, Request, Scenario
from store_faults import accumulate_garbage, get_stored_share, get_unflushed_bytes
from testbed import BLOCK_BYTES, GIB, MIB, Setup

FAILED_CONTROLLER, SURVIVOR = "controller-0", "controller-1"
INHERITED_LOG_DRIVES = [f"drive-{index:02}" for index in range(7)]
UNDISTURBED_SECONDS = 3
RECOVERY_SECONDS = 3  # After a failure, the full rate is expected from this time on.
REPLAY_TIMEOUT_SECONDS = 30
BACKLOG_BYTES = 8 * 10**9
MAX_BACKLOG_PHASE_COUNT = 8
INHERITED_LOG_BYTES = 19 * GIB // 4  # The backlog fills 67%, and a paused bucket's 15 s at 50,000 writes/s another 12%.
# The bucket reaches twice the local disks' size, because the last restore point stays until the backlog is flushed. To
# fit in 128 GiB, the pool has three quarters of the reference size at the same fill, which leaves a replay less space.
TAKEOVER_SETUP = Setup(
    workload={"working-set": 6 * GIB, "timeout": "25s"},  # The timeout ends a run whose array cannot hold the backlog.
    sizes={
        "drive.data_capacity": 1152 * MIB,
        "log.device_size": 3 * GIB // 2,
        "preallocation.local_disk": 1152 * MIB,
        "preallocation.controller_memory": 7 * GIB,  # The default for a controller on its own machine.
        "preallocation.bucket": 33 * GIB,
    },
    up_arguments=["--set=injection.upload_wait_controller_mask=1"],
)


@functools.cache  # Consecutive scenarios share an array if their setups are equal.
def make_takeover_setup(log_bytes: int, up_arguments: tuple[str, ...]) -> Setup:
    return dataclasses.replace(
        TAKEOVER_SETUP,
        up_arguments=[*TAKEOVER_SETUP.up_arguments, *up_arguments],
        prepare_devices=functools.partial(prepare_log_files, INHERITED_LOG_DRIVES, log_bytes),
    )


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


def wait_for_replay(array: LocalArray, events: EventLog, failure_time: float, timeout: float) -> Json:
    """`timeout` counts from `failure_time`."""
    is_finished = array.poll_status(is_replayed, failure_time + timeout - time.time())
    return {"replay_s": round(events.record_event("replayed") - failure_time, 1) if is_finished else None}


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
        figures = {"takeover_s": round(time.time() - failure_time, 1)}
        figures |= wait_for_replay(array, events, failure_time, REPLAY_TIMEOUT_SECONDS)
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


def read_index_time(array: LocalArray) -> float:
    """Returns the Unix time from which the survivor could serve a read of any recovered record."""
    log = (array.directory / "logs" / f"{SURVIVOR}.log").read_text()
    return datetime.fromisoformat(re.findall(r"(?m)^(\S+) .* indexed \d+ recovered records", log)[-1]).timestamp()


def observe_catch_up(request: Request, array: LocalArray, events: EventLog, failure_time: float) -> Json:
    """Returns at the latest request.duration seconds after `failure_time`."""

    def is_inherited_log_flushed(status: Json) -> bool:
        return not any("inherited at takeover" in problem["description"] for problem in status["problems"])

    def is_caught_up(status: Json) -> bool:
        return get_unflushed_bytes(status) <= BACKLOG_BYTES * request.testbed.scale / 10

    figures: Json = {"flushed_s": None, "catch_up_s": None}
    for name, event, predicate in zip(figures, ("flushed", "caught-up"), (is_inherited_log_flushed, is_caught_up)):
        if not array.poll_status(predicate, failure_time + request.duration - time.time()):
            break
        figures[name] = round(events.record_event(event) - failure_time, 1)
    return figures


def get_read_figures(drive_counters: dict[str, float], survivor_counters: dict[str, float]) -> Json:
    loaded_bytes = survivor_counters["store_loaded_bytes_total"]
    return {
        "loaded_gb": round(loaded_bytes / 1e9, 1),
        "read_amplification": round(drive_counters["drive_log_read_bytes_total"] / max(loaded_bytes, 1), 2),
    }


@dataclasses.dataclass
class Takeover:
    """FAILED_CONTROLLER gets `signal_number` while BACKLOG_BYTES of its writes are only in the log."""

    signal_number: int = signal.SIGKILL
    lost_drives: tuple[str, ...] = ()  # Killed at the same time.
    store_pause_seconds: int = 0  # After the failure.
    rate_share: float = 1  # Of the requested rate, after the backlog has been built.
    up_arguments: tuple[str, ...] = ()

    def prepare_backlog(self, request: Request) -> tuple[LocalArray, BenchSession, Json]:
        """Returns with the object store paused."""
        log_bytes = round(INHERITED_LOG_BYTES * request.testbed.scale)
        array, session = request.acquire_warm_array({}, make_takeover_setup(log_bytes, self.up_arguments))
        options = request.make_options({"multipath": True})
        undisturbed = accumulate_garbage(request, array, session)
        array.signal_nodes(signal.SIGSTOP, OBJECT_STORE)
        figures = {
            "p99_before": undisturbed["write_latency_us"]["p99"],
            "stored_share": round(get_stored_share(array.get_status()), 2),
        }
        # The controller gets about half of the load in the second before it fails.
        remaining_bytes = 0.45 * self.rate_share * options["rate"] * BLOCK_BYTES
        build_backlog(array, session, BACKLOG_BYTES * request.testbed.scale - remaining_bytes, options)
        return array, session, figures

    def measure_takeover(self, request: Request) -> Iterator[Result]:
        array, session, figures = self.prepare_backlog(request)
        events = EventLog()
        rate = request.rate * self.rate_share
        with array.measure_counters("drive") as drive_counters, array.measure_counters(SURVIVOR) as survivor_counters:
            session.start_phase(request.make_options({"multipath": True, "rate": rate, "duration": "24h"}))
            time.sleep(0.9)
            figures["unflushed_gb"] = round(get_backlog_bytes(array) / 1e9, 1)
            array.signal_nodes(signal.SIGKILL, *self.lost_drives)
            array.signal_nodes(self.signal_number, FAILED_CONTROLLER)
            failure_time = events.record_event("failed")
            if self.store_pause_seconds:
                figures |= wait_for_replay(array, events, failure_time, self.store_pause_seconds)
                time.sleep(max(0, failure_time + self.store_pause_seconds - time.time()))
                remaining_bytes = array.get_status()["controllers"][1]["replay_remaining_bytes"]
                figures["left_in_log_gb"] = round(remaining_bytes / 1e9, 1)
                events.record_event("resumed")
            array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
            if figures.get("replay_s") is None:
                figures |= wait_for_replay(array, events, failure_time, REPLAY_TIMEOUT_SECONDS)
            figures |= observe_catch_up(request, array, events, failure_time)
            phase = session.end_phase()
        figures["readable_s"] = round(read_index_time(array) - failure_time, 2)
        figures |= get_read_figures(drive_counters, survivor_counters) | get_recovery_figures(phase, failure_time)
        yield make_result(request, phase, events, figures)
        array.run_cli("cluster", "stop-node", FAILED_CONTROLLER)


SCENARIOS = {
    "one-controller": Scenario("controller-0 is dead", measure_one_controller),
    "failover": Scenario("controller-0 is killed under the reference load", measure_failover),
    "failback": Scenario("controller-0 takes its shards back; the load stays on controller-1", measure_failback),
    "controller-killed": Scenario("SIGKILL with 8 GB unflushed", Takeover().measure_takeover),
    "controller-paused": Scenario("SIGSTOP with 8 GB unflushed", Takeover(signal.SIGSTOP).measure_takeover),
    "controller-and-drives": Scenario(
        "controller-killed, with two drives of its drive group",
        Takeover(lost_drives=("drive-00", "drive-01")).measure_takeover,
    ),
    "controller-and-store": Scenario(
        "controller-killed at 20% of RATE; the object store stays paused for 15 s",
        Takeover(store_pause_seconds=15, rate_share=0.2).measure_takeover,
    ),
}
