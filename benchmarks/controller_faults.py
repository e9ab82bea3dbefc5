#!/usr/bin/python3
"""Measures latency and recovery time across controller failures, under verified load."""

import signal
import time

from local_array import BenchOptions, Json
from scenario import Environment, Scenario, run_scenarios

UNFLUSHED_BYTES = 8 * 10**9
TAKEOVER_SIZES_MIB = {
    "controller.write_buffer_size": 16384,
    "preallocation.controller_memory": 10240,
    "log.device_size": 3072,
    "drive.data_capacity": 1536,
}
OBJECT_STORE = "object-store"
UNDISTURBED_SECONDS = 5


def is_replayed(status: Json) -> bool:
    survivor = status["controllers"][1]
    return bool(survivor["shard_count"] == len(status["shards"]) and survivor["replay_remaining_bytes"] == 0)


def is_healthy(status: Json) -> bool:
    return bool(status["health"] == "healthy")


def define_takeover(
    description: str, signal_number: int, lost_drives: tuple[str, ...] = (), is_store_paused: bool = False
) -> Scenario:
    """The object store is paused during the prefill, so that all of it is unflushed when controller-0 fails."""

    def measure_takeover(environment: Environment) -> Json:
        settings = [f"{key}={round(size * environment.scale)}MiB" for key, size in TAKEOVER_SIZES_MIB.items()]
        overrides: BenchOptions = {
            "owned-by": "controller-0",
            "working-set": UNFLUSHED_BYTES,
            "skew": 0,
            "read-share": 0.1 if is_store_paused else 0,
            "multipath": True,
            "check-history": True,
            "path": "owner",
            "repeat-share": 0,
        }
        with environment.create_array(*settings) as array:
            array.run_cli("volume", "create", *(f"vol{index:03}" for index in range(400)), "--size=300GB")
            array.signal_nodes(signal.SIGSTOP, OBJECT_STORE)
            bench = array.start_bench(environment.make_options(overrides))
            bench.wait_for_load()
            unflushed_bytes = array.get_status()["controllers"][0]["unflushed_bytes"]
            array.signal_nodes(signal.SIGKILL, *lost_drives)
            array.signal_nodes(signal_number, "controller-0")
            failure_time = array.record_event(f"controller-0 fails with {unflushed_bytes / 1e9:.1f} GB unflushed")
            if not is_store_paused:
                array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
            array.wait_for_status(is_replayed)
            replay_seconds = array.record_event("log replayed") - failure_time
            array.signal_nodes(signal.SIGCONT, OBJECT_STORE)
            figures = {"unflushed_bytes": unflushed_bytes, "replay_seconds": round(replay_seconds, 2)}
            return {**bench.wait_for_report(), "events": array.events, "figures": figures}

    measure_takeover.__doc__ = description
    return measure_takeover


def measure_failback(environment: Environment) -> Json:
    """controller-0 returns and takes its shards back; the load stays on controller-1"""
    with environment.create_array() as array:
        array.signal_nodes(signal.SIGKILL, "controller-0")
        array.wait_for_status(is_replayed)
        bench = array.start_bench(environment.make_options({"path": "controller-1"}))
        bench.wait_for_load()
        time.sleep(UNDISTURBED_SECONDS)
        start_time = array.record_event("controller-0 starts")
        array.run_cli("cluster", "start-node", "controller-0")
        array.wait_for_status(is_healthy)
        figures = {"failback_seconds": round(array.record_event("healthy") - start_time, 2)}
        return {**bench.wait_for_report(), "events": array.events, "figures": figures}


SCENARIOS = {
    "controller-killed": define_takeover("SIGKILL with 8 GB unflushed", signal.SIGKILL),
    "controller-paused": define_takeover("SIGSTOP with 8 GB unflushed", signal.SIGSTOP),
    "controller-and-drives": define_takeover(
        "controller-killed, and two drives of a group die too", signal.SIGKILL, lost_drives=("drive-00", "drive-01")
    ),
    "controller-and-store": define_takeover(
        "controller-killed with 10% reads; the object store stays paused", signal.SIGKILL, is_store_paused=True
    ),
    "failback": measure_failback,
}

if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS)
