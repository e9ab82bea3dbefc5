"""The checks of snapshots, clones, rollbacks, undeletion and changed-block maps detect their violations."""

import math

import pytest

from contents_check import check_contents
from cut_check import check_cuts, find_cut_bounds, get_cuts, get_snapshot_operations
from history_check import HistoryCheck
from hold_restore import find_deleted_volumes
from records import SECTOR_SIZE, ZERO_ID, Command, Operation, Step

CUT_START_TIME, CUT_END_TIME = 10, 20


def create_extents(write_ids):
    return [(index * SECTOR_SIZE, SECTOR_SIZE, write_id) for index, write_id in enumerate(write_ids)]


def create_write(write_id, send_time, reply_time, sector=0, kind="write"):
    return Operation(write_id, kind, sector * SECTOR_SIZE, SECTOR_SIZE, send_time, reply_time)


def create_step(kind, export, source="", write_ids=()):
    return Step(kind, export, CUT_START_TIME, CUT_END_TIME, source, create_extents(write_ids))


def create_read(export, *write_ids):
    return create_step("read", export, write_ids=write_ids)


def get_cut_violation_kinds(volumes, steps=()):
    """volumes has, for each volume, its operations and the write id of each sector of its snapshot."""
    violations, bounds = [], []
    for name, (operations, write_ids) in zip("ab", volumes):
        volume_steps = [*steps, create_step("cut", f"{name}@s", name), create_read(f"{name}@s", *write_ids)]
        history = HistoryCheck(operations + get_snapshot_operations(volume_steps, name))
        violations += history.find_violations()
        bounds += find_cut_bounds(history, get_cuts(volume_steps, name))
    return {violation.kind for violation in violations + check_cuts(bounds)}


OLD_WRITE = create_write(1, 0, 1)
EARLY_WRITE = create_write(2, 11, 12)
LATE_WRITE = create_write(3, 14, 15)
EARLY_ZEROING = create_write(2, 11, 12, kind="zero")
OBSERVED_WRITE = [create_write(2, 11, math.inf), Operation(4, "read", 0, SECTOR_SIZE, 12, 13, create_extents([2]))]


@pytest.mark.parametrize("expected_kind, volumes", [
    ("lost write", [([OLD_WRITE], [ZERO_ID])]),
    ("corrupt read", [([create_write(1, 21, 22)], [1])]),
    ("inconsistent snapshot", [([EARLY_WRITE], [ZERO_ID]), ([LATE_WRITE], [3])]),
    ("inconsistent snapshot", [([OLD_WRITE, EARLY_WRITE], [1]), ([LATE_WRITE], [3])]),
    ("inconsistent snapshot", [([OLD_WRITE, EARLY_ZEROING], [1]), ([LATE_WRITE], [3])]),
    ("inconsistent snapshot", [(OBSERVED_WRITE, [ZERO_ID]), ([LATE_WRITE], [3])]),
    ("inconsistent snapshot", [([EARLY_WRITE, create_write(3, 14, 15, sector=1)], [ZERO_ID, 3])]),
])
def test_invalid_cut_is_detected(expected_kind, volumes):
    assert get_cut_violation_kinds(volumes) == {expected_kind}


@pytest.mark.parametrize("volumes", [
    [([EARLY_WRITE], [ZERO_ID]), ([LATE_WRITE], [ZERO_ID])],
    [([EARLY_WRITE], [2]), ([LATE_WRITE], [ZERO_ID])],
    [([EARLY_WRITE], [2]), ([LATE_WRITE], [3])],
    [([create_write(2, 11, 14.5)], [ZERO_ID]), ([LATE_WRITE], [3])],
    [([EARLY_WRITE, create_write(4, 11.5, 13)], [4]), ([LATE_WRITE], [3])],
    [([EARLY_WRITE, create_write(4, 12.5, 13, kind="zero")], [ZERO_ID]), ([LATE_WRITE], [3])],
])
def test_valid_cut_is_accepted(volumes):
    assert get_cut_violation_kinds(volumes) == set()


def test_dependent_write_without_its_predecessor_is_detected():
    steps = [Step("dependent write", "a", 11, 12, extents=create_extents([5])),
             Step("dependent write", "b", 13, math.inf, extents=create_extents([6]))]
    assert get_cut_violation_kinds([([], [5]), ([], [6])], steps) == set()
    assert get_cut_violation_kinds([([], [ZERO_ID]), ([], [6])], steps) == {"inconsistent snapshot"}


SNAPSHOT = [create_step("cut", "a@s", "a"), create_read("a@s", 1, 2)]
CLONE = [*SNAPSHOT, create_step("clone", "c", "a@s"), create_step("snapshot", "c@before", "c")]
WRITTEN_CLONE = [*CLONE, create_step("write", "c", write_ids=[3]), create_step("snapshot", "c@after", "c")]


@pytest.mark.parametrize("expected_kind, steps, export, valid_id, invalid_id", [
    ("changed snapshot", WRITTEN_CLONE, "a@s", 1, 3),
    ("wrong contents after clone", CLONE, "c", 1, ZERO_ID),
    ("wrong contents after write", WRITTEN_CLONE, "c", 3, 1),
    ("wrong contents after snapshot", WRITTEN_CLONE, "c@before", 1, 3),
    ("wrong contents after rollback", [*WRITTEN_CLONE, create_step("rollback", "c", "c@before")], "c", 1, 3),
    ("wrong contents after undelete", [*WRITTEN_CLONE, create_step("undelete", "c", "c")], "c", 3, 1),
])
def test_wrong_contents_are_detected(expected_kind, steps, export, valid_id, invalid_id):
    assert check_contents([*steps, create_read(export, valid_id, 2)]) == []
    violations = check_contents([*steps, create_read(export, invalid_id, 2)])
    assert [violation.kind for violation in violations] == [expected_kind]


@pytest.mark.parametrize("changed_ranges, expected_kinds", [
    ([(0, SECTOR_SIZE)], []),
    ([(0, 8 * SECTOR_SIZE)], []),
    ([(SECTOR_SIZE, SECTOR_SIZE)], ["incomplete changed-block map"]),
    ([], ["incomplete changed-block map"]),
])
def test_map_must_cover_every_difference(changed_ranges, expected_kinds):
    steps = [*WRITTEN_CLONE, Step("map", "c@after", 0, 0, "c@before", changed_ranges)]
    assert [violation.kind for violation in check_contents(steps)] == expected_kinds


def test_failed_action_is_reported():
    violations = check_contents([create_step("failure", "_read_exports", "TimeoutError()")])
    assert [violation.kind for violation in violations] == ["failed action"]


@pytest.mark.parametrize("hold_interval, expected_names", [
    ((0, 9), set()),
    ((0, 11), {"clone"}),
    ((19, 25), {"clone"}),
    ((21, 29), set()),
    ((40, 41), {"clone"}),
])
def test_hold_may_have_a_volume_deleted_only_between_its_deletion_and_undeletion(hold_interval, expected_names):
    commands = [Command(["volume", "delete", "clone", "--force"], time, time + 2, True) for time in (10, 30)]
    commands.append(Command(["snapshot", "delete", "other@first", "--force"], 1, 2, True))
    steps = [Step("undelete", "clone", 20, 20, "clone"), Step("undelete", "other", 15, 15, "other")]
    assert find_deleted_volumes(commands, steps, *hold_interval) == expected_names
