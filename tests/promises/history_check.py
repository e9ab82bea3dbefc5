"""Checks the history of one volume for P1 and P2, torn writes and resurrected writes.

The volume is divided into intervals within which no request or returned extent starts or ends. Each interval must be a
linearizable register. Every write has a unique value, so a write and the reads that return it are adjacent in any
valid order: they form a version. The register is linearizable if and only if no read precedes its write and no two
versions each have an operation that ends before one of the other starts (Gibbons and Korach, 1997).

Zeroes are not unique. A read of zeroes is attributed to the zeroing that suits it best, so the check never reports a
valid history, but can miss an invalid order among concurrent zeroings.
"""

import bisect
import collections
import dataclasses
import itertools
import math

from records import MAX_ATOMIC_SIZE, ZERO_ID, Operation, create_violation

INITIAL_ZEROING = Operation(ZERO_ID, "zero", 0, 0, -math.inf, -math.inf)


@dataclasses.dataclass(slots=True)
class Version:
    """A value of an interval, which is in effect by first_end_time and still in effect at last_operation.send_time."""

    write: Operation
    first_end_time: float
    last_operation: Operation


def get_start_time(version):
    return version.last_operation.send_time


def covers_range(write, offset, length):
    return write.offset <= offset and offset + length <= write.offset + write.length


def overlaps_range(write, offset, length):
    return write.offset < offset + length and offset < write.offset + write.length


def is_atomic(operation):
    return operation.length <= MAX_ATOMIC_SIZE


class HistoryCheck:
    def __init__(self, operations):
        self._violations = []
        self.writes = {operation.id: operation for operation in operations if operation.kind != "read"}
        self._reads = [operation for operation in operations if operation.kind == "read" and operation.is_answered]
        # The time by which each write was applied, if it ever was.
        self.end_times = {write.id: write.reply_time for write in self.writes.values()}
        # The writes that are known to have been applied to their whole range.
        self.applied_ids = {write.id for write in self.writes.values() if write.is_answered}
        self._resends = {}

    def find_violations(self):
        self._apply_fences()
        self._reads = [read for read in self._reads if self._check_sources(read)]
        for read in self._reads:
            self._check_atomicity(read)
        for offset, (writes, reads) in self._split_intervals().items():
            self._check_interval(offset, writes, reads)
        return self._violations

    def _report(self, kind, offset, *operations):
        distinct = {operation.id: operation for operation in operations if operation is not INITIAL_ZEROING}
        self._violations.append(create_violation(kind, f"at offset {offset}", *distinct.values()))

    def _apply_fences(self):
        for resend in self.writes.values():
            for write_id in resend.fenced_ids if resend.is_answered else ():
                self.end_times[write_id] = min(self.end_times[write_id], resend.reply_time)
                self._resends[write_id] = resend

    def _check_sources(self, read):
        """Returns whether each extent of read comes from a write that was sent before the reply."""
        for offset, length, write_id in read.extents:
            if write_id == ZERO_ID:
                continue
            write = self.writes.get(write_id)
            if not write or not covers_range(write, offset, length) or read.reply_time < write.send_time:
                self._report("corrupt read", offset, read)
                return False
            resend = self._resends.get(write_id)
            if resend and resend.reply_time < read.send_time:
                self._report("resurrected write", offset, write, resend, read)
                return False
            if is_atomic(write):
                self.applied_ids.add(write_id)
                self.end_times[write_id] = min(self.end_times[write_id], read.reply_time)
        return True

    def _check_atomicity(self, read):
        """Where read shows another write within the range of an atomic write, the other must be the newer one."""
        extents = [(self.writes[write_id], offset, length) for offset, length, write_id in read.extents if write_id]
        for (write, offset, length), (other, other_offset, other_length) in itertools.permutations(extents, 2):
            if write is other or not is_atomic(write) or not overlaps_range(write, other_offset, other_length):
                continue
            is_other_older = self.end_times[other.id] < write.send_time
            if is_other_older or (is_atomic(other) and overlaps_range(other, offset, length)):
                self._report("torn write", other_offset, write, other, read)
                return

    def _split_intervals(self):
        """Returns, by the offset of each interval, its writes and its (read, returned write id) pairs."""
        ranges = {(write.offset, write.length) for write in self.writes.values()}
        ranges.update((offset, length) for read in self._reads for offset, length, _ in read.extents)
        boundaries = sorted({boundary for offset, length in ranges for boundary in (offset, offset + length)})
        indexes = {boundary: index for index, boundary in enumerate(boundaries)}
        intervals = collections.defaultdict(lambda: ([], []))
        for write in self.writes.values():
            for boundary in boundaries[indexes[write.offset]:indexes[write.offset + write.length]]:
                intervals[boundary][0].append(write)
        for read in self._reads:
            for offset, length, write_id in read.extents:
                observation = (read, write_id)
                for boundary in boundaries[indexes[offset]:indexes[offset + length]]:
                    intervals[boundary][1].append(observation)
        return intervals

    def _create_version(self, write):
        return Version(write, self.end_times[write.id], write)

    def _get_data_versions(self, writes, reads):
        versions = {write.id: self._create_version(write) for write in writes
                    if write.kind == "write" and write.id in self.applied_ids}
        for read, write_id in reads:
            if write_id == ZERO_ID:
                continue
            if write_id not in versions:
                versions[write_id] = self._create_version(self.writes[write_id])
            version = versions[write_id]
            version.first_end_time = min(version.first_end_time, read.reply_time)
            if read.send_time > version.last_operation.send_time:
                version.last_operation = read
        return sorted(versions.values(), key=lambda version: version.first_end_time)

    def _get_zero_versions(self, writes, reads):
        """Returns one version per acknowledged zeroing, and one per read of zeroes."""
        zeroings = sorted((write for write in writes if write.kind == "zero"), key=lambda write: write.send_time)
        versions = [self._create_version(write) for write in zeroings]
        send_times = [write.send_time for write in zeroings]
        latest_versions = list(itertools.accumulate(
            versions, lambda left, right: left if left.first_end_time > right.first_end_time else right,
            initial=Version(INITIAL_ZEROING, -math.inf, INITIAL_ZEROING)))
        versions = [version for version in versions if version.write.is_answered]
        for read, write_id in reads:
            if write_id == ZERO_ID:
                source = latest_versions[bisect.bisect(send_times, read.reply_time)]
                versions.append(Version(source.write, min(source.first_end_time, read.reply_time), read))
        return versions

    def _check_interval(self, offset, writes, reads):
        """Reports the first pair of versions of which each must precede the other."""
        versions = self._get_data_versions(writes, reads)
        end_times = [version.first_end_time for version in versions]
        latest_versions = list(itertools.accumulate(
            versions, lambda left, right: left if get_start_time(left) > get_start_time(right) else right))
        for index, version in enumerate(versions + self._get_zero_versions(writes, reads)):
            predecessor_count = min(index, bisect.bisect_left(end_times, get_start_time(version)))
            if predecessor_count and version.first_end_time < get_start_time(latest_versions[predecessor_count - 1]):
                older, newer = sorted((version, latest_versions[predecessor_count - 1]),
                                      key=lambda candidate: candidate.first_end_time)
                self._report(self._classify_conflict(older, newer, reads), offset,
                             older.write, newer.write, newer.last_operation, older.last_operation)
                return

    def _classify_conflict(self, older, newer, reads):
        """Names the anomaly in which a read returned older although newer had replaced it."""
        if older.write.id in self._resends:
            return "resurrected write"
        newer_id = newer.write.id if newer.write.kind == "write" else ZERO_ID
        stale_time = get_start_time(older)
        if any(write_id == newer_id and read.send_time > stale_time for read, write_id in reads):
            return "stale read"
        if newer_id != ZERO_ID and any(extent[2] == newer_id for extent in older.last_operation.extents):
            return "torn write"
        return "lost write" if newer.write.is_answered else "stale read"


def check_history(operations):
    """Returns the violations in the operations of one volume, which was initially zero."""
    return HistoryCheck(operations).find_violations()
