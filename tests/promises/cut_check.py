"""Checks that each snapshot of the loaded volumes has their contents of one instant during its command (P8).

Within a volume, the snapshot counts as a read that lasts as long as the command, so the history check applies to it.
Across offsets and volumes, no write that it lacks may have been acknowledged or read before one that it has was sent.
"""

import bisect
import collections
import dataclasses
import itertools
import math

from history_check import INITIAL_ZEROING, overlaps_range
from records import REGION_SIZE, ZERO_ID, Operation, create_violation


@dataclasses.dataclass
class CutBounds:
    """The instant of the snapshot part `export` is after included_write.send_time, and before end_time."""

    export: str
    included_write: Operation
    excluded_write: Operation = None
    end_time: float = math.inf


def get_cuts(steps, volume_name):
    """Returns the "cut" steps of a volume, each with the extents of the first read of its export."""
    first_reads = {step.export: step for step in reversed(steps) if step.kind == "read"}
    return [dataclasses.replace(step, extents=first_reads[step.export].extents) for step in steps
            if step.kind == "cut" and step.source == volume_name and step.export in first_reads]


def get_snapshot_operations(steps, volume_name):
    """Returns what steps add to the history of a volume: the dependent writes, and a read per region of each cut."""
    operations = [Operation(write_id, "write", offset, length, step.start_time, step.end_time, controller="the array")
                  for step in steps if step.kind == "dependent write" and step.export == volume_name
                  for offset, length, write_id in step.extents]
    read_ids = itertools.count(-1, -1)
    for cut in get_cuts(steps, volume_name):
        for index, extents in itertools.groupby(cut.extents, key=lambda extent: extent[0] // REGION_SIZE):
            operations.append(Operation(next(read_ids), "read", index * REGION_SIZE, REGION_SIZE, cut.start_time,
                                        cut.end_time, list(extents), protocol="snapshot", controller=cut.export))
    return operations


def find_excluded_write(history, cut, candidates, zeroings):
    """Returns the first of candidates that is certainly newer than what cut has in some part of its range."""
    first_send_time = min((write.send_time for write in candidates), default=math.inf)
    zeroings = [zeroing for zeroing in zeroings
                if zeroing.send_time <= cut.end_time and first_send_time <= history.end_times[zeroing.id]]
    for write, (offset, length, write_id) in itertools.product(candidates, cut.extents):
        if overlaps_range(write, offset, length):
            source_ids = [write_id] if write_id != ZERO_ID else [
                zeroing.id for zeroing in zeroings if overlaps_range(zeroing, offset, length)]
            if all(history.end_times.get(source_id, math.inf) < write.send_time for source_id in source_ids):
                return write
    return None


def find_cut_bounds(history, cuts):
    """Yields the CutBounds of cuts. history is the volume's HistoryCheck, after find_violations."""
    def get_end_time(write):
        return history.end_times[write.id]

    applied_writes = sorted((history.writes[write_id] for write_id in history.applied_ids), key=get_end_time)
    zeroings = [write for write in history.writes.values() if write.kind == "zero"]
    for cut in cuts:
        included_write = max((history.writes.get(write_id, INITIAL_ZEROING) for _, _, write_id in cut.extents),
                             key=lambda write: write.send_time)
        first, last = (bisect.bisect(applied_writes, time, key=get_end_time) for time in (cut.start_time, cut.end_time))
        write = find_excluded_write(history, cut, applied_writes[first:last], zeroings)
        yield CutBounds(cut.export, included_write, write, get_end_time(write) if write else math.inf)


def check_cuts(all_bounds):
    """Returns a violation for each snapshot whose parts' CutBounds have no instant in common."""
    snapshots = collections.defaultdict(list)
    for bounds in all_bounds:
        snapshots[bounds.export.partition("@")[2]].append(bounds)
    violations = []
    for parts in snapshots.values():
        earliest = min(parts, key=lambda bounds: bounds.end_time)
        latest = max(parts, key=lambda bounds: bounds.included_write.send_time)
        if earliest.end_time < latest.included_write.send_time:
            summary = (f"{earliest.export} lacks the first write, which was applied by {earliest.end_time:.6f}, "
                       f"but {latest.export} has the second")
            violations.append(create_violation("inconsistent snapshot", summary, earliest.excluded_write,
                                               latest.included_write))
    return violations
