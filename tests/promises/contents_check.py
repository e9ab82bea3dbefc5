"""Replays the steps of the snapshot workload on a model, and compares each read and changed-block map with it."""

from records import SECTOR_SIZE, Violation

COPY_KINDS = {"snapshot", "clone", "rollback", "undelete"}


def get_sectors(extents):
    """Returns the write id for the offset of each sector."""
    return {sector_offset: write_id for offset, length, write_id in extents
            for sector_offset in range(offset, offset + length, SECTOR_SIZE)}


def find_differences(sectors, other_sectors):
    return [offset for offset, write_id in sectors.items() if other_sectors[offset] != write_id]


def check_read(step, expected_extents, last_change):
    sectors, expected_sectors = get_sectors(step.extents), get_sectors(expected_extents)
    if offsets := find_differences(sectors, expected_sectors):
        kind = "changed snapshot" if last_change == "cut" else f"wrong contents after {last_change}"
        yield Violation(kind, f"{step.export}, read from {step.start_time:.3f} to {step.end_time:.3f}, differs in "
                              f"{len(offsets)} sectors: offset {offsets[0]} has write {sectors[offsets[0]]} "
                              f"instead of {expected_sectors[offsets[0]]}")


def check_map(step, extents, base_extents):
    offsets = set(find_differences(get_sectors(extents), get_sectors(base_extents)))
    for start, length in step.extents:
        offsets = {offset for offset in offsets if not start <= offset < start + length}
    if offsets:
        yield Violation("incomplete changed-block map", f"{step.export} and {step.source} differ at offset "
                                                        f"{min(offsets)}, which was clean at {step.end_time:.3f}")


def check_contents(steps):
    """The first read of a snapshot of a loaded volume defines its contents; cut_check.py examines those."""
    violations = []
    contents = {}  # The extents of each export. Later ones overwrite earlier ones.
    last_changes = {}
    for step in steps:
        if step.kind in COPY_KINDS:
            contents[step.export], last_changes[step.export] = contents[step.source], step.kind
        elif step.kind == "write":
            contents[step.export], last_changes[step.export] = contents[step.export] + step.extents, step.kind
        elif step.kind == "read":
            expected_extents = contents.setdefault(step.export, step.extents)
            violations += check_read(step, expected_extents, last_changes.get(step.export, "cut"))
        elif step.kind == "map":
            violations += check_map(step, contents[step.export], contents[step.source])
        elif step.kind == "failure":
            violations.append(Violation("failed action", f"{step.export} at {step.end_time:.3f}: {step.source}"))
    return violations
