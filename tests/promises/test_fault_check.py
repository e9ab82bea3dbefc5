"""The checks for P3, P4 and P5 detect their violations, and accept the permitted behaviour."""

import dataclasses
import math

import pytest

from fault_check import FULL_LOGS_KIND, check_faults
from records import CONTROLLERS, DEPOSED_KIND, DRIVE_GROUPS, OBJECT_STORE, Fault, Operation


def create_writes(send_times, controller=CONTROLLERS[1], latency=0.01, **fields):
    return [Operation(0, "write", 0, 512, time, time + latency, protocol=protocol, controller=controller, **fields)
            for time in send_times for protocol in ("nbd", "nvme")]


def create_faults(kind, nodes):
    return [Fault("test", kind, node, 9.5, 29.5) for node in nodes]


def get_violation_kinds(writes, faults, drive_group_index=0, read_times=None):
    """Without read_times, each write has a read with the same times."""
    reads = [dataclasses.replace(write, kind="read") for write in (create_writes(read_times) if read_times else writes)]
    return {violation.kind for violation in check_faults(writes + reads, faults, drive_group_index).violations}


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
    (DRIVE_GROUPS[0][:3], 10, {"acknowledgment beyond the budget"}),
    (DRIVE_GROUPS[1][:3], 20, {"stall"}),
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


@pytest.mark.parametrize("controller_fault_kind, drive_count, resume_time, expected_kinds", [
    ("kill", 3, 49, set()),
    ("kill", 3, 50, {"stall"}),
    ("kill", 2, 40, {"stall"}),
    ("pause", 3, 40, {"stall"}),
])
def test_last_drive_is_awaited_after_three_drives_and_a_controller_have_exited(controller_fault_kind, drive_count,
                                                                               resume_time, expected_kinds):
    faults = create_faults("kill", DRIVE_GROUPS[0][:drive_count])
    faults += create_faults(controller_fault_kind, CONTROLLERS[:1])
    faults[0].end_time = 39.5
    assert get_violation_kinds(create_writes([*range(10), *range(resume_time, 60)]), faults) == expected_kinds


@pytest.mark.parametrize("send_time, connect_time, expected_kinds", [
    (10, 0, {"acknowledgment by a deposed controller"}),
    (9.4, 0, set()),
    (12, 11, set()),
])
def test_reply_after_a_deposition_during_a_short_pause(send_time, connect_time, expected_kinds):
    faults = [Fault("test", kind, CONTROLLERS[0], 9.5, 10.7) for kind in ("pause", DEPOSED_KIND)]
    operations = create_writes(range(20)) + create_writes([send_time], CONTROLLERS[0], 1, connect_time=connect_time)
    assert get_violation_kinds(operations, faults) == expected_kinds


@pytest.mark.parametrize("faults, drive_group_index, expected_kinds", [
    (create_faults("kill", [OBJECT_STORE]), 0, {"stall"}),
    (create_faults("kill", [OBJECT_STORE]) + [Fault("test", FULL_LOGS_KIND, OBJECT_STORE, 15, 29.5)], 0, set()),
    (create_faults("kill", DRIVE_GROUPS[0][:3]), 1, set()),
    (create_faults("kill", DRIVE_GROUPS[1][:3]), 1, set()),
    (create_faults("kill", DRIVE_GROUPS[1][:3]), 0, {"stall"}),
    ([Fault("test", "kill", name, 25, 29.5) for name in CONTROLLERS], 0, {"stall"}),
])
def test_scope_of_a_permitted_stall(faults, drive_group_index, expected_kinds):
    assert get_violation_kinds(create_writes([*range(10), *range(30, 40)]), faults, drive_group_index) == expected_kinds


@pytest.mark.parametrize("kind, drive_count, expected_kinds", [
    ("kill", 3, set()),
    ("kill", 2, {"stall"}),
    ("pause", 3, {"stall"}),
])
def test_object_store_is_awaited_only_after_three_drives_have_exited(kind, drive_count, expected_kinds):
    faults = [Fault("test", kind, name, 9.5, 12) for name in DRIVE_GROUPS[0][:drive_count]]
    faults += create_faults("kill", [OBJECT_STORE])
    assert get_violation_kinds(create_writes([*range(10), *range(30, 40)]), faults) == expected_kinds


def test_acknowledgment_during_an_outage_of_the_other_drive_group():
    assert get_violation_kinds(create_writes(range(40)), create_faults("kill", DRIVE_GROUPS[1][:3])) == set()


def test_stall_of_reads_is_reported():
    assert get_violation_kinds(create_writes(range(40)), [], read_times=[*range(10), *range(20, 40)]) == {"stall"}


@pytest.mark.parametrize("latency, expected_kinds", [(9, set()), (11, {"stall"}), (math.inf, {"stall"})])
def test_stall_of_a_read_after_the_last_write_and_fault(latency, expected_kinds):
    final_read = Operation(0, "read", 0, 512, 30, 30 + latency)
    assert get_violation_kinds([*create_writes(range(5)), final_read], []) == expected_kinds


def test_error_status_is_reported():
    operations = create_writes(range(5)) + create_writes([2], latency=math.inf, error="NBD error 5")
    assert get_violation_kinds(operations, []) == {"I/O error"}
