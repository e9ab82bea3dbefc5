#!/usr/bin/python3
"""Measures the rows of docs/performance.md. Each scenario changes the reference benchmark as its description says."""

import signal
import time

from local_array import BenchOptions, Json
from scenario import GIB, Environment, Scenario, run_scenarios

MIB = 2**20
CURVE_RATES = "50000,100000,150000,200000,250000,300000,350000,400000,450000,500000"
PEAK_QUEUE_DEPTH = 2048


def define_scenario(description: str, overrides: BenchOptions, lost_nodes: tuple[str, ...] = ()) -> Scenario:
    def is_serving_degraded(status: Json) -> bool:
        down_names = {node["name"] for node in status["controllers"] + status["drives"] if node["state"] == "down"}
        return status["health"] == "degraded" and down_names == set(lost_nodes)

    def measure_workload(environment: Environment) -> Json:
        with environment.create_array() as array:
            if lost_nodes:
                array.signal_nodes(signal.SIGKILL, *lost_nodes)
                array.wait_for_status(is_serving_degraded)
            return array.start_bench(environment.make_options(overrides)).wait_for_report()

    measure_workload.__doc__ = description
    return measure_workload


def measure_bulk_neighbors(environment: Environment) -> Json:
    """4 KiB writes beside 200 MiB/s of 1 MiB reads and 100 MiB/s of 256 KiB writes"""
    shared: BenchOptions = {"volumes": 4, "working-set": GIB // 2, "sequential": True, "duration": "24h"}
    shared["cpus"] = "none"  # The polling CPUs belong to the measured load.
    bulk_workloads: list[BenchOptions] = [
        {**shared, "prefix": "backup", "size": MIB, "read-share": 1, "rate": 200},
        {**shared, "prefix": "checkpoint", "size": MIB // 4, "rate": 400},
    ]
    with environment.create_array() as array:
        neighbors = [array.start_bench(environment.make_options(workload)) for workload in bulk_workloads]
        for neighbor in neighbors:
            neighbor.wait_for_load()
        report = array.start_bench(environment.make_options()).wait_for_report()
        for neighbor in neighbors:
            neighbor.end_load()
        return {**report, "neighbors": [neighbor.wait_for_report() for neighbor in neighbors]}


def measure_overload(environment: Environment) -> Json:
    """the closed-loop peak, then twice that rate, then 10 s at --rate"""
    with environment.create_array() as array:
        peak = array.start_bench(environment.make_options({"queue-depth": PEAK_QUEUE_DEPTH})).wait_for_report()
        peak_rate = peak["phases"][0]["achieved_rate"]
        rates = f"{2 * peak_rate / environment.scale},{environment.rate}"
        options = environment.make_options({"rate": rates, "duration": f"{environment.duration}s,10s"})
        report = array.start_bench(options).wait_for_report()
    overloaded, recovering = report["phases"]
    figures = {
        "share_of_peak": round(overloaded["achieved_rate"] / peak_rate, 3),
        # The second phase starts when the backlog of the first has been answered.
        "drain_seconds": round(recovering["start_unix_time"] - overloaded["start_unix_time"] - environment.duration, 2),
        "recovery_p99_us_by_second": ",".join(str(second["p99_us"]) for second in recovering["timeline"]),
    }
    return {**report, "phases": peak["phases"] + report["phases"], "figures": figures}


def measure_administration(environment: Environment) -> Json:
    """seconds to create the array, to create 400 volumes, and to restart after the prefill"""
    start_time = time.monotonic()
    with environment.create_array() as array:
        figures = {"create_array_seconds": time.monotonic() - start_time}
        start_time = time.monotonic()
        array.run_cli("volume", "create", *(f"vol{index:03}" for index in range(400)), "--size=300GB")
        figures["create_volumes_seconds"] = time.monotonic() - start_time
        array.start_bench(environment.make_options({"duration": "1s"})).wait_for_report()
        array.run_cli("cluster", "down")
        start_time = time.monotonic()
        array.run_cli("cluster", "up")
        figures["restart_seconds"] = time.monotonic() - start_time
    return {"figures": {name: round(seconds, 3) for name, seconds in figures.items()}}


def make_size_scenarios() -> dict[str, Scenario]:
    scenarios = {}
    for size in (512, 16 * 1024, 64 * 1024, 256 * 1024, MIB, 4 * MIB):
        for operation, share in (("write", 0), ("read", 1)):
            overrides: BenchOptions = {
                "size": size,
                "read-share": share,
                "queue-depth": min(PEAK_QUEUE_DEPTH, 64 * MIB // size),
                "working-set": min(8 * GIB, size * 2**21),
            }
            description = f"closed loop of {size}-byte {operation}s"
            scenarios[f"{operation}-{size}"] = define_scenario(description, overrides)
    return scenarios


DEPTH_1: BenchOptions = {"queue-depth": 1, "volumes": 1, "working-set": GIB // 4}
SEQUENTIAL: BenchOptions = {"queue-depth": 64, "size": MIB, "sequential": True, "volumes": 32, "skew": 0}
SCENARIOS = {
    "reference": define_scenario("unchanged", {}),
    "curve": define_scenario("one phase at each of 50,000 to 500,000 writes/s", {"rate": CURVE_RATES}),
    "one-controller": define_scenario("controller-1 is dead", {}, ("controller-1",)),
    "two-drives-down": define_scenario("two drives of one group are dead", {}, ("drive-00", "drive-01")),
    "nvme": define_scenario("over NVMe/TCP", {"protocol": "nvme"}),
    "forwarded": define_scenario("through the controller that is not the owner", {"path": "peer"}),
    "peak": define_scenario("closed loop; also gives CPU per write", {"queue-depth": PEAK_QUEUE_DEPTH}),
    "depth-1": define_scenario("queue depth 1", DEPTH_1),
    "depth-1-sector": define_scenario("queue depth 1, 512 bytes", {**DEPTH_1, "size": 512}),
    "depth-1-rewrite": define_scenario("queue depth 1, one block", {**DEPTH_1, "repeat-share": 1}),
    "one-volume": define_scenario(
        "one volume at 30,000 to 100,000 writes/s", {"volumes": 1, "working-set": GIB, "rate": "30000,60000,100000"}
    ),
    "read-mix": define_scenario("70% reads", {"read-share": 0.7}),
    "zeroing": define_scenario("half of the requests zero their block", {"zero-share": 0.5}),
    "bulk-neighbors": measure_bulk_neighbors,
    "overload": measure_overload,
    "administration": measure_administration,
    "sequential-write": define_scenario("closed loop of sequential 1 MiB writes", SEQUENTIAL),
    "sequential-read": define_scenario("closed loop of sequential 1 MiB reads", {**SEQUENTIAL, "read-share": 1}),
    **make_size_scenarios(),
}

if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS)
