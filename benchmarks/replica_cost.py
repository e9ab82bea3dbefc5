"""The cost of the second bucket."""

import time
from collections.abc import Iterator

from local_array import LocalArray
from results import Result, compute_p99_ratios
from scenario import Request, Scenario
from testbed import GIB, Setup

REPLICA_STORE = "replica-store"
# The small pool is rewritten within the default interval, which would skip segments that a large array must copy.
REPLICA_SETUP = Setup(
    sizes={"drive.data_capacity": 3 * GIB // 2},
    up_arguments=["--replica", "--set=replica.interval=1s", "--set=replica.retention=1s"],
)
CATCH_UP_SECONDS = 3


def get_lag_seconds(array: LocalArray) -> float:
    return float(array.get_status()["replica"]["lag_seconds"])


def measure_replica(request: Request) -> Iterator[Result]:
    """Both phases run on one array. The stand-in of the replica is stopped during the second."""
    array, session = request.acquire_warm_array({}, REPLICA_SETUP)
    session.run_phase(request.make_options({"duration": f"{CATCH_UP_SECONDS}s"}))
    with array.measure_counters("drive") as counters:
        session.start_phase(request.make_options())
        lags = []
        for _ in range(request.duration):
            time.sleep(0.9)
            lags.append(get_lag_seconds(array))
        phase = session.wait_for_report()
    array.run_cli("cluster", "stop-node", REPLICA_STORE)
    baseline = session.run_phase(request.make_options())
    array.run_cli("cluster", "start-node", REPLICA_STORE)
    array.wait_for_status(lambda status: float(status["replica"]["lag_seconds"]) == 0)
    figures = {
        "max_lag_s": round(max(lags), 1),
        "replica_mb": round(counters["replica_uploaded_bytes_total"] / 1e6),
        "bucket_mb": round(counters["object_store_put_bytes_total"] / 1e6),
    }
    yield Result(f"{request.name}/stopped", baseline, {})
    yield Result(request.name, phase, figures | compute_p99_ratios(phase, baseline))


SCENARIOS = {"replica": Scenario("fill-53 with and without copies to a second bucket", measure_replica)}
