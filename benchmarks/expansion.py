"""Scenarios in which the array grows under load. Each compares p99 with an undisturbed phase."""

import time
from collections.abc import Iterator

from drive_faults import LEAD_IN_SECONDS, compare_with_undisturbed, ensure_undisturbed_phase
from local_array import is_healthy
from results import Result
from scaling import make_drive_setup
from scenario import EventLog, Request, Scenario
from testbed import GIB, Setup

# Half the reference size at the same fill, so that the expanded array and its bucket fit in the preallocated memory.
SETUP = Setup(workload={"working-set": 4 * GIB}, sizes=make_drive_setup(28).sizes)


def define_expansion(drive_count: int) -> Scenario:
    def measure_expansion(request: Request) -> Iterator[Result]:
        array, session = request.testbed.acquire_array(SETUP)
        # On one machine, the start of the new drives would disturb the others, so it precedes both phases.
        array.start_nodes(f"--drive-count={drive_count}")
        request.acquire_warm_array({}, SETUP)
        yield from ensure_undisturbed_phase(request, {}, SETUP)
        events = EventLog()
        session.start_phase(request.make_options({"duration": "24h"}))
        time.sleep(LEAD_IN_SECONDS)
        start_time = events.record_event("expanded")
        array.run_cli("array", "expand")
        array.wait_for_status(lambda status: len(status["drives"]) == drive_count and is_healthy(status))
        seconds = events.record_event("logs-moved") - start_time
        time.sleep(max(0, request.duration - seconds))
        phase = session.end_phase()
        remaining_bytes = array.get_status()["capacity"]["rebalance_remaining_bytes"]
        figures = {"log_moves_s": round(seconds, 1), "rebalance_remaining_mb": round(remaining_bytes / 1e6)}
        ratios = compare_with_undisturbed(request, {}, phase)
        yield Result(request.name, phase, ratios | figures | events.get_figures(phase))
        request.testbed.release_array()

    return Scenario(f"`array expand` from 14 to {drive_count} drives under load", measure_expansion)


SCENARIOS = {f"expand-{drive_count}": define_expansion(drive_count) for drive_count in (21, 28)}
