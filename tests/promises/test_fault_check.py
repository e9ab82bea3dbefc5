"""The checks for P3, P4 and P5 detect their violations, and accept the permitted behaviour."""

import math

import pytest

from fault_check import check_faults
from records import CONTROLLERS, DRIVE_GROUPS, Fault, Operation


def create_writes(send_times, controller=CONTROLLERS[1], latency=0.01, **fields):
    return [Operation(0, "write", 0, 512, time, time + latency, protocol=protocol, controller=controller, **fields)
            for time in send_times for protocol in ("nbd", "nvme")]


def create_faults(kind, nodes):
    return [Fault("test", kind, node, 9.5, 29.5) for node in nodes]


def get_violation_kinds(operations, faults):
    return {violation.kind for violation in check_faults(operations, faults, drive_group_index=0).violations}


@pytest.mark.parametrize("latency, expected_kinds", [
    (20, {"acknowledgment by a deposed controller"}),
    (math.inf, set()),
    (0.01, set()),
])
def test_reply_of_a_paused_controller(latency, expected_kinds):
    operations = create_writes(range(40)) + create_writes([9.5], CONTROLLERS[0], latency)
    assert get_violation_kinds(operations, create_faults("pause", CONTROLLERS[:1])) == expected_kinds


@pytest.mark.parametrize("drives, send_time, expected_kinds", [
    (DRIVE_GROUPS[0][:3], 20, {"acknowledgment beyond the budget"}),
    (DRIVE_GROUPS[0][:4], 10, {"acknowledgment beyond the budget"}),
    (DRIVE_GROUPS[0][:3], 10, set()),
    (DRIVE_GROUPS[1][:3], 20, set()),
])
def test_acknowledgment_during_a_drive_outage(drives, send_time, expected_kinds):
    operations = create_writes([*range(10), send_time, *range(30, 40)])
    assert get_violation_kinds(operations, create_faults("kill", drives)) == expected_kinds


@pytest.mark.parametrize("nodes, resume_time, expected_kinds", [
    (CONTROLLERS[:1], 18, set()),
    (CONTROLLERS[:1], 20, {"stall"}),
    (CONTROLLERS[:1], 50, {"stall"}),
    (CONTROLLERS, 38, set()),
    (CONTROLLERS, 40, {"stall"}),
])
def test_stall_after_a_controller_failure(nodes, resume_time, expected_kinds):
    operations = create_writes([*range(10), *range(resume_time, 50)])
    assert get_violation_kinds(operations, create_faults("kill", nodes)) == expected_kinds


@pytest.mark.parametrize("kind, drive_count, resume_time, expected_kinds", [
    ("kill", 4, 49, set()),
    ("kill", 4, 50, {"stall"}),
    ("kill", 3, 40, {"stall"}),
    ("pause", 7, 40, {"stall"}),
])
def test_last_drive_is_awaited_only_after_most_drives_have_exited(kind, drive_count, resume_time, expected_kinds):
    faults = create_faults(kind, DRIVE_GROUPS[0][:drive_count])
    faults[0].end_time = 39.5
    assert get_violation_kinds(create_writes([*range(10), *range(resume_time, 60)]), faults) == expected_kinds


def test_error_status_is_reported():
    operations = create_writes(range(5)) + create_writes([2], latency=math.inf, error="NBD error 5")
    assert get_violation_kinds(operations, []) == {"I/O error"}
