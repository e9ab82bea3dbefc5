"""Scenarios in which drives are dead, paused, slow or refilled. Each compares p99 with an undisturbed phase."""

import signal
import time
from collections.abc import Callable, Iterator

from bench_session import BenchOptions, Json
from local_array import LocalArray, is_healthy
from results import Result, compute_p99_ratios
from scenario import EventLog, Request, Scenario
from testbed import MIB, Setup

DRIVE, SECOND_DRIVE = "drive-00", "drive-01"
LEAD_IN_SECONDS = 1
CATCH_UP_SECONDS = 5
REPLACEMENT = "replacement"
READ_MIX: BenchOptions = {"read-share": 0.7}

# Returns its figures when the fault is over. The arguments are the array, the events and the requested duration.
Fault = Callable[[LocalArray, EventLog, int], Json]


def pause_drives(array: LocalArray, seconds: float, drives: tuple[str, ...]) -> None:
    array.signal_nodes(signal.SIGSTOP, *drives)
    time.sleep(seconds)
    array.signal_nodes(signal.SIGCONT, *drives)


def define_single_pause(pause_seconds: float) -> Fault:
    def pause_once(array: LocalArray, events: EventLog, _duration: int) -> Json:
        events.record_event("paused")
        pause_drives(array, pause_seconds, (DRIVE,))
        events.record_event("resumed")
        time.sleep(CATCH_UP_SECONDS)
        return {}

    return pause_once


def define_repeated_pauses(pause_seconds: float, run_seconds: float, drives: tuple[str, ...] = (DRIVE,)) -> Fault:
    def pause_repeatedly(array: LocalArray, events: EventLog, duration: int) -> Json:
        end_time = events.record_event("pauses") + duration
        while time.time() < end_time:
            pause_drives(array, pause_seconds, drives)
            time.sleep(run_seconds)
        return {}

    return pause_repeatedly


def prepare_replacement(array: LocalArray) -> None:
    """Writes a blank log device and an empty slot file, as a new VM has devices of its own.

    Otherwise the refill on tmpfs would measure how fast this machine gets memory (journal/preallocation.md).
    """
    directory = array.directory / REPLACEMENT
    (directory / "data").mkdir(parents=True)
    zeros = bytes(MIB)
    with (directory / "log").open("wb") as log:
        for _ in range((array.directory / DRIVE / "log").stat().st_size // MIB):
            log.write(zeros)
    (slot_file,) = (array.directory / DRIVE / "data").iterdir()
    size = slot_file.stat().st_size
    with (directory / "data" / slot_file.name).open("wb") as file:
        for _ in range(size // MIB):
            file.write(zeros)


def replace_drive(array: LocalArray) -> None:
    array.kill_nodes(DRIVE)
    for name in ("log", "data"):
        (array.directory / DRIVE / name).rename(array.directory / REPLACEMENT / f"old-{name}")
        (array.directory / REPLACEMENT / name).rename(array.directory / DRIVE / name)
    array.run_cli("cluster", "start-node", DRIVE)


def wait_for_refill(array: LocalArray, on_start: Callable[[], None] = lambda: None) -> None:
    array.wait_for_status(lambda status: bool(status["drives"][0]["activity"] == "refilling") or is_healthy(status))
    on_start()
    array.wait_for_status(lambda status: bool(status["drives"][0]["refill_remaining_bytes"] == 0))


def define_refill(*lost_drives: str) -> Fault:
    """The time includes the drive's admission and its listing. The bytes exclude strips that were deleted meanwhile."""

    def refill_drive(array: LocalArray, events: EventLog, _duration: int) -> Json:
        def kill_drives() -> None:
            for name in lost_drives:
                array.signal_nodes(signal.SIGKILL, name)
                events.record_event(f"{name}-killed")

        replace_drive(array)
        start_time = events.record_event("replaced")
        wait_for_refill(array, kill_drives)
        seconds = events.record_event("refilled") - start_time
        size = array.get_status()["drives"][0]["disk_used_bytes"]
        return {"refill_gb": round(size / 1e9, 1), "refill_mb_per_s": round(size / seconds / 1e6)}

    return refill_drive


def ensure_undisturbed_phase(request: Request, overrides: BenchOptions, setup: Setup = Setup()) -> Iterator[Result]:
    if not request.find_undisturbed_phase(overrides):
        yield Result("undisturbed", request.run_undisturbed_phase(overrides, setup))


def compare_with_undisturbed(request: Request, overrides: BenchOptions, disturbed: Json) -> Json:
    undisturbed = request.find_undisturbed_phase(overrides)
    assert undisturbed
    return compute_p99_ratios(disturbed, undisturbed)


def define_two_drives_down(description: str, overrides: BenchOptions) -> Scenario:
    def measure_two_drives_down(request: Request) -> Iterator[Result]:
        array, session = request.testbed.acquire_array()
        yield from ensure_undisturbed_phase(request, overrides)
        array.kill_nodes(DRIVE, SECOND_DRIVE)
        array.wait_for_backlog()
        phase = session.run_phase(request.make_options(overrides))
        yield Result(request.name, phase, compare_with_undisturbed(request, overrides, phase))

    return Scenario(description, measure_two_drives_down)


def measure_fault(request: Request, fault: Fault, overrides: BenchOptions, setup: Setup = Setup()) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(setup)
    yield from ensure_undisturbed_phase(request, overrides, setup)
    events = EventLog()
    session.start_phase(request.make_options(overrides | {"duration": "24h"}))
    time.sleep(LEAD_IN_SECONDS)
    initial_memory_mb = array.measure_memory_mb()
    figures = fault(array, events, request.duration)
    figures["memory_growth_mb"] = array.measure_memory_mb() - initial_memory_mb
    phase = session.end_phase()
    ratios = compare_with_undisturbed(request, overrides, phase)
    yield Result(request.name, phase, ratios | figures | events.get_figures(phase))


def define_pause_scenario(description: str, fault: Fault, overrides: BenchOptions | None = None) -> Scenario:
    def measure_pause(request: Request) -> Iterator[Result]:
        yield from measure_fault(request, fault, overrides or {})
        request.testbed.acquire_array()[0].wait_for_status(is_healthy)

    return Scenario(description, measure_pause)


def define_refill_scenario(description: str, fault: Fault, has_load: bool = True) -> Scenario:
    def measure_refill(request: Request) -> Iterator[Result]:
        array, _ = request.testbed.acquire_array()
        prepare_replacement(array)
        if has_load:
            yield from measure_fault(request, fault, {})
        else:
            yield Result(request.name, figures=fault(array, EventLog(), request.duration))
        request.testbed.release_array()

    return Scenario(description, measure_refill)


PAUSES = {
    "pause-200ms": ("a drive pauses for 200 ms in every second", define_repeated_pauses(0.2, 0.8)),
    "pause-two-drives": (
        "two drives of a drive group pause together for 200 ms in every second",
        define_repeated_pauses(0.2, 0.8, (DRIVE, SECOND_DRIVE)),
    ),
    "pause-5s": ("a drive pauses for 5 s, and catches up", define_single_pause(5)),
    "pause-60s": ("a drive pauses for 60 s, and catches up", define_single_pause(60)),
    "slow-drive": ("a drive runs for 2 ms in every 20 ms", define_repeated_pauses(0.018, 0.002)),
}
SCENARIOS = {
    "two-drives-down": define_two_drives_down("two drives of one drive group are dead", {}),
    "two-drives-down-reads": define_two_drives_down("two-drives-down with 70% reads", READ_MIX),
    **{name: define_pause_scenario(description, fault) for name, (description, fault) in PAUSES.items()},
    **{
        f"{name}-reads": define_pause_scenario(f"{name} with 70% reads", fault, READ_MIX)
        for name, (_, fault) in PAUSES.items()
    },
    "refill": define_refill_scenario("a wiped drive downloads its strips", define_refill()),
    "refill-degraded": define_refill_scenario("refill, and a second drive dies meanwhile", define_refill(SECOND_DRIVE)),
    "refill-idle": define_refill_scenario("refill without load", define_refill(), has_load=False),
}
