"""Scenarios in which the object store is paused, slow or throttled."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator

from bench_session import BenchSession, Json
from bucket import Bucket
from capacity import FILL_75_SETUP
from local_array import OBJECT_STORE, LocalArray
from results import Result
from scenario import EventLog, Request, Scenario
from testbed import BLOCK_BYTES, REFERENCE_RATE, Setup

LEAD_IN_SECONDS = 3
STEADY_STORED_SHARE = 0.92
GARBAGE_TIMEOUT_SECONDS = 15
CATCH_UP_TIMEOUT_SECONDS = 40
STALL_TIMEOUT_SECONDS = 90
STALL_SECONDS = 3
STALLED_RATE_SHARE = 0.02
LOG_BYTES_PER_WRITE = 2.9 * BLOCK_BYTES
PEAK_OPTIONS = {"queue-depth": 2048, "duration": "6s"}
READER_VOLUME_COUNT = 64
SLOW_STORE_SETTINGS = {"latency": "190ms", "jitter": "10ms", "stall_probability": 0.01, "stall_duration": "2.8s"}
SLOW_STORE_SETUP = Setup(
    up_arguments=[f"--set=injection.object_{key}={value}" for key, value in SLOW_STORE_SETTINGS.items()]
)


def get_unflushed_bytes(status: Json) -> int:
    return sum(controller["unflushed_bytes"] for controller in status["controllers"])


def get_log_bytes(status: Json) -> int:
    """Returns the log space of the records that are not in the bucket yet, flushed to the drives or not."""
    return sum(drive["log_used_bytes"] for drive in status["drives"])


def measure_role_memory_mb(array: LocalArray) -> dict[str, int]:
    """Nodes keep freed memory, so these sums are their peaks."""
    return {role: array.measure_memory_mb(role) for role in ("controller", "drive")}


def get_stored_share(status: Json) -> float:
    return float(status["capacity"]["used_bytes"] / status["capacity"]["total_bytes"])


def accumulate_garbage(request: Request, array: LocalArray, session: BenchSession) -> Json:
    """Runs the load until it has filled the pool, so that every flush needs collection. Returns its report."""
    session.start_phase(request.make_options({"duration": "24h"}))
    array.poll_status(lambda status: get_stored_share(status) >= STEADY_STORED_SHARE, GARBAGE_TIMEOUT_SECONDS)
    time.sleep(1)
    return session.end_phase()


@contextlib.contextmanager
def pause_object_store(array: LocalArray) -> Iterator[None]:
    array.signal_nodes(signal.SIGSTOP, OBJECT_STORE)
    yield
    array.signal_nodes(signal.SIGCONT, OBJECT_STORE)


def wait_for_write_stall(array: LocalArray, rate: int) -> None:
    """Returns when the array accepts almost none of `rate` writes per second. The object store must be paused."""
    previous_bytes = get_log_bytes(array.get_status())
    for second in range(STALL_TIMEOUT_SECONDS):
        time.sleep(1)
        log_bytes = get_log_bytes(array.get_status())
        if second > 0 and log_bytes - previous_bytes < STALLED_RATE_SHARE * rate * LOG_BYTES_PER_WRITE:
            return
        previous_bytes = log_bytes
    raise SystemExit(f"{rate} writes/s did not fill the logs within {STALL_TIMEOUT_SECONDS} s; raise RATE")


def define_pause(pause_seconds: int, rate_share: float, follows_peak: bool = False) -> Scenario:
    def measure_pause(request: Request) -> Iterator[Result]:
        array, session = request.testbed.acquire_array()
        events = EventLog()
        undisturbed = accumulate_garbage(request, array, session)
        initial_bytes, initial_memory_mb = get_log_bytes(array.get_status()), measure_role_memory_mb(array)
        if follows_peak:
            session.run_phase(request.make_options(PEAK_OPTIONS))
        session.start_phase(request.make_options({"rate": request.rate * rate_share, "duration": "24h"}))
        time.sleep(0 if follows_peak else LEAD_IN_SECONDS)
        with pause_object_store(array):
            events.record_event("paused")
            time.sleep(pause_seconds)
            status = array.get_status()
        resume_time = events.record_event("resumed")
        target_bytes = initial_bytes + (get_log_bytes(status) - initial_bytes) / 10
        is_caught_up = array.poll_status(lambda status: get_log_bytes(status) <= target_bytes, CATCH_UP_TIMEOUT_SECONDS)
        figures = {
            "p99_before": undisturbed["write_latency_us"]["p99"],
            "unflushed_gb": round(get_unflushed_bytes(status) / 1e9, 1),
            "log_gb": round(get_log_bytes(status) / 1e9, 1),
            "catch_up_s": round(events.record_event("caught-up") - resume_time, 1) if is_caught_up else None,
        }
        for role, memory_mb in measure_role_memory_mb(array).items():
            figures[f"{role}_growth_mb"] = memory_mb - initial_memory_mb[role]
        time.sleep(1)
        phase = session.end_phase()
        yield Result(request.name, phase, figures | events.get_figures(phase))

    description = f"the object store pauses for {pause_seconds} s at {rate_share:.0%} of RATE"
    return Scenario(description + (", right after 6 s of peak" if follows_peak else ""), measure_pause)


def measure_outage(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(FILL_75_SETUP)
    events = EventLog()
    with request.testbed.open_neighbor(array, "reader", READER_VOLUME_COUNT, {}) as reader:
        accumulate_garbage(request, array, session)
        options = request.make_options({"duration": "24h"})
        session.start_phase(options)
        reader.start_phase({"rate": 2000, "read-share": 1, "duration": "24h"})
        time.sleep(LEAD_IN_SECONDS)
        with pause_object_store(array):
            events.record_event("paused")
            wait_for_write_stall(array, options["rate"])
            events.record_event("stalled")
            time.sleep(STALL_SECONDS)
        resume_time = events.record_event("resumed")
        time.sleep(request.duration)
        reads, phase = reader.end_phase(), session.end_phase()
    figures = {
        "resume_s": round(phase["start_unix_time"] + phase["last_stall_end_seconds"] - resume_time, 1),
        "read_p99": reads["read_latency_us"]["p99"],
        "read_max": reads["read_latency_us"]["max"],
    }
    yield Result(request.name, phase, figures | events.get_figures(phase))


def measure_slow_store(request: Request) -> Iterator[Result]:
    array, session = request.acquire_warm_array({}, SLOW_STORE_SETUP)
    session.start_phase(request.make_options())
    statuses, end_time = [], time.monotonic() + request.duration
    while time.monotonic() < end_time:
        statuses.append(array.get_status())
        time.sleep(0.5)
    drives = [drive for status in statuses for drive in status["drives"] if drive["disk_capacity_bytes"]]
    figures = {
        "peak_unflushed_gb": round(max(map(get_unflushed_bytes, statuses)) / 1e9, 1),
        "peak_disk_share": round(max(drive["disk_used_bytes"] / drive["disk_capacity_bytes"] for drive in drives), 2),
    }
    yield Result(request.name, session.wait_for_report(), figures)


def measure_change_rates(array: LocalArray, seconds: float) -> tuple[float, float]:
    """Returns the successful and the failed PUT and DELETE requests per second of all nodes."""
    with array.measure_counters("controller") as controllers, array.measure_counters("drive") as drives:
        time.sleep(seconds)

    def get_rate(name: str) -> float:
        keys = [f'object_store_{name}_total{{method="{method}"}}' for method in ("PUT", "DELETE")]
        return sum(counters[key] for counters in (controllers, drives) for key in keys) / seconds

    return get_rate("requests") - get_rate("errors"), get_rate("errors")


def get_epoch_sum(array: LocalArray) -> int:
    return sum(shard["epoch"] for shard in array.get_status()["shards"])


def define_throttling(description: str, make_rule: Callable[[float], dict[str, object]]) -> Scenario:
    """`make_rule` gets the needed requests per second."""

    def measure_throttling(request: Request) -> Iterator[Result]:
        array, session = request.acquire_warm_array({}, Setup())
        events = EventLog()
        session.start_phase(request.make_options({"duration": "24h"}))
        time.sleep(1)
        needed_rate, _ = measure_change_rates(array, LEAD_IN_SECONDS)
        epoch_sum, rule = get_epoch_sum(array), make_rule(needed_rate)
        Bucket(array).set_rules([{"effect": "throttle"} | rule])
        events.record_event("throttled")
        time.sleep(1)
        served_rate, rejected_rate = measure_change_rates(array, request.duration)
        figures = {
            "needed_per_s": round(needed_rate),
            "allowed_per_s": rule.get("allowed_rate"),
            "served_per_s": round(served_rate),
            "rejected_per_s": round(rejected_rate),
            "shard_moves": get_epoch_sum(array) - epoch_sum,
        }
        Bucket(array).set_rules([])
        phase = session.end_phase()
        yield Result(request.name, phase, figures | events.get_figures(phase))

    return Scenario(description, measure_throttling)


SCENARIOS = {
    "store-pause-5s": define_pause(5, 1),
    "store-pause-after-peak": define_pause(5, 1, follows_peak=True),
    "store-pause-60s": define_pause(60, 20_000 / REFERENCE_RATE),
    "store-outage": Scenario("a pause that outlasts the logs at 75% fill, and SECONDS of recovery", measure_outage),
    "store-slow": Scenario("requests take 200 ms, and 1% take 3 s", measure_slow_store),
    "store-throttled": define_throttling(
        "the bucket allows 80% of the needed PUTs and DELETEs",
        lambda needed_rate: {"operations": ["PUT", "DELETE"], "allowed_rate": round(0.8 * needed_rate)},
    ),
    "store-503": define_throttling("the bucket answers 30% of all requests with 503", lambda _: {"probability": 0.3}),
}
