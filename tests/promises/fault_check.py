"""Checks the history of one volume against the fault times, for P3, P4 and P5."""

import bisect
import collections
import dataclasses
import itertools

from records import CONTROLLERS, DEPOSED_KIND, DRIVE_GROUPS, OBJECT_STORE, Violation, create_violation

# Faults during which the rest of the array receives nothing from a node. Other kinds only degrade a node.
SILENT_KINDS = {"pause", "isolate"}
OUTAGE_KINDS = SILENT_KINDS | {"kill", "wipe", "wipe_local_disk", "old_log", "corrupt", "power_loss", "destroy"}
FULL_LOGS_KIND = "full_logs"  # The part of an object store outage during which the logs are full.
CATALOG_GROUP_INDEX = 0
MAX_STALL = 10
RECOVERY_TIME = 5  # The summary attributes a stall to a fault that ended at most this long before.
MIN_DEPOSING_DURATION = 3  # Far above array.failure_timeout, and above the transit time of a reply.


@dataclasses.dataclass
class FaultResult:
    violations: list = dataclasses.field(default_factory=list)
    counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    # The longest time without an answered read, or without an acknowledged write, by (scenario, protocol or "any").
    stalls: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(float))


def find_outages(faults, nodes, min_count):
    """Returns the maximal (start_time, end_time) intervals in which at least min_count of nodes are out."""
    faults = [fault for fault in faults if fault.node in nodes and fault.kind in OUTAGE_KINDS]
    times = sorted({time for fault in faults for time in (fault.start_time, fault.end_time)})
    outages = []
    for start_time, end_time in itertools.pairwise(times):
        if len({fault.node for fault in faults if fault.start_time <= start_time < fault.end_time}) >= min_count:
            is_continuation = outages and outages[-1][1] == start_time
            outages.append((outages.pop()[0] if is_continuation else start_time, end_time))
    return outages


def select_writes(writes, start_time, end_time):
    """Returns those of writes, which are sorted by send time, that were sent within the interval."""
    first, last = (bisect.bisect(writes, time, key=lambda write: write.send_time) for time in (start_time, end_time))
    return writes[first:last]


def check_deposed_controllers(writes, faults, result):
    """P3: after its peer has served alone, a silent controller acknowledges no write on an earlier connection."""
    for fault in faults:
        if fault.node not in CONTROLLERS or fault.kind not in SILENT_KINDS:
            continue
        deposed_time = fault.start_time + MIN_DEPOSING_DURATION
        if not any(write.controller != fault.node and write.reply_time < fault.end_time
                   for write in select_writes(writes, deposed_time, fault.end_time)):
            continue
        for write in writes:
            is_in_scope = write.controller == fault.node and write.connect_time < deposed_time < write.reply_time
            if is_in_scope and write.is_answered:
                result.violations.append(create_violation("acknowledgment by a deposed controller", str(fault), write))
            elif is_in_scope and write.connect_time < fault.start_time < write.send_time < fault.end_time:
                result.counts["writes sent to a deposed controller"] += 1


def check_observed_depositions(writes, faults, result):
    """P3 for a pause of any length. A write that was sent after its start cannot have had a reply in transit."""
    for fault in faults:
        if fault.kind == DEPOSED_KIND:
            result.violations += [create_violation("acknowledgment by a deposed controller", str(fault), write)
                                  for write in writes if write.controller == fault.node and write.is_answered
                                  and write.connect_time < fault.start_time < write.send_time]


def check_failure_budget(writes, faults, drive_group_index, result):
    """P4: no write is both sent and acknowledged while 3 or more drives of its drive group are out."""
    for start_time, end_time in find_outages(faults, DRIVE_GROUPS[drive_group_index], 3):
        selected_writes = select_writes(writes, start_time, end_time)
        result.counts["writes sent beyond the budget"] += len(selected_writes)
        summary = f"at least 3 drives were out from {start_time:.3f} to {end_time:.3f}"
        result.violations += [create_violation("acknowledgment beyond the budget", summary, write)
                              for write in selected_writes if write.reply_time < end_time]


def find_restart_waits(faults, group):
    """Returns the intervals in which group waits for nodes because too many of its drives have exited.

    After 3 exits it needs the object store. After 4, or 3 and that of a controller, it also needs all of its drives.
    """
    exit_faults = [fault for fault in faults if fault.kind not in SILENT_KINDS]
    three_exits = find_outages(exit_faults, group, 3)
    with_controller = [(max(first[0], second[0]), min(first[1], second[1]))
                       for first, second in itertools.product(three_exits, find_outages(exit_faults, CONTROLLERS, 1))
                       if first[0] < second[1] and second[0] < first[1]]
    return [(max(exit_time, start_time), end_time)
            for exits, nodes in ((three_exits, [OBJECT_STORE]),
                                 (find_outages(exit_faults, group, 4) + with_controller, group))
            for exit_time, return_time in exits
            for start_time, end_time in find_outages(faults, nodes, 1)
            if start_time < return_time and exit_time < end_time]


def find_permitted_stalls(faults, drive_group_index):
    """Returns the sorted intervals in which a volume with its log on that drive group need not be served."""
    intervals = find_outages(faults, CONTROLLERS, 2)
    intervals += [(fault.start_time, fault.end_time) for fault in faults if fault.kind == FULL_LOGS_KIND]
    for index in {CATALOG_GROUP_INDEX, drive_group_index}:
        intervals += find_outages(faults, DRIVE_GROUPS[index], 3) + find_restart_waits(faults, DRIVE_GROUPS[index])
    return sorted(intervals)


def measure_stall(start_time, end_time, permitted_stalls):
    """Returns the length of the longest part of the interval that is outside the sorted permitted_stalls."""
    stall = 0
    for permitted_start_time, permitted_end_time in permitted_stalls:
        stall = max(stall, min(permitted_start_time, end_time) - start_time)
        start_time = max(start_time, permitted_end_time)
    return max(stall, end_time - start_time)


def check_stalls(operations, faults, permitted_stalls, time_range, result):
    """P5: reads and writes each resume within MAX_STALL of the last reply, or of the end of a permitted stall."""
    for protocol, is_read in itertools.product(("any", "nbd", "nvme"), (False, True)):
        reply_times = [operation.reply_time for operation in operations
                       if operation.is_answered and protocol in ("any", operation.protocol)
                       and (operation.kind == "read") == is_read and operation.send_time <= time_range[1]]
        for start_time, end_time in itertools.pairwise(sorted([*time_range, *reply_times])):
            if end_time - start_time < 0.1:
                continue
            causes = [fault for fault in faults
                      if fault.start_time < end_time and start_time < fault.end_time + RECOVERY_TIME]
            scenario = max(causes, key=lambda fault: fault.start_time).scenario if causes else "no fault"
            stall = measure_stall(start_time, end_time, permitted_stalls)
            result.stalls[scenario, protocol] = max(result.stalls[scenario, protocol], stall)
            if stall > MAX_STALL:
                summary = (f"{scenario}: no {'read' if is_read else 'write'} was answered over {protocol} "
                           f"from {start_time:.3f} to {end_time:.3f}")
                result.violations.append(Violation("stall", summary))


def check_final_reads(operations, start_time, result):
    """P5 for the reads after start_time, which are not continuous: one is answered within MAX_STALL of each send."""
    for protocol in ("nbd", "nvme"):
        reads = [read for read in operations if read.protocol == protocol and read.send_time > start_time]
        reply_times = sorted(read.reply_time for read in reads)
        for read in reads:
            if reply_times[bisect.bisect_left(reply_times, read.send_time)] - read.send_time > MAX_STALL:
                result.violations.append(create_violation("stall", f"no read was answered for {MAX_STALL} s", read))
                break


def check_faults(operations, faults, drive_group_index):
    result = FaultResult()
    writes = sorted((operation for operation in operations if operation.kind != "read"),
                    key=lambda write: write.send_time)
    result.violations += [create_violation("I/O error", operation.error, operation)
                          for operation in operations if operation.error]
    check_deposed_controllers(writes, faults, result)
    check_observed_depositions(writes, faults, result)
    check_failure_budget(writes, faults, drive_group_index, result)
    time_range = (writes[0].send_time, max([writes[-1].send_time, *(fault.end_time for fault in faults)]))
    check_stalls(operations, faults, find_permitted_stalls(faults, drive_group_index), time_range, result)
    check_final_reads(operations, time_range[1], result)
    return result
