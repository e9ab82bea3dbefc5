"""Checks the history of one volume against the fault times, for P3, P4 and P5."""

import bisect
import collections
import dataclasses
import itertools

from records import CONTROLLERS, DRIVE_GROUPS, OBJECT_STORE, Violation, create_violation

# Faults during which the rest of the array receives nothing from a node. Other kinds only degrade a node.
SILENT_KINDS = {"pause", "isolate"}
OUTAGE_KINDS = SILENT_KINDS | {"kill", "wipe", "wipe_local_disk", "old_log", "corrupt", "power_loss", "destroy"}
MAX_STALL = 10
RECOVERY_TIME = 5  # The summary attributes a stall to a fault that ended at most this long before.
# With 3 drives out, 4 still make a write durable. The owner stops once array.failure_timeout has revealed the third.
DETECTION_TIME = 2
MIN_DEPOSING_DURATION = 3  # Far above array.failure_timeout, and above the transit time of a reply.


@dataclasses.dataclass
class FaultResult:
    violations: list = dataclasses.field(default_factory=list)
    counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    # The longest time without an acknowledged write, by (scenario, protocol or "any").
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


def check_failure_budget(writes, faults, drive_group_index, result):
    """P4: no write is both sent and acknowledged while 3 or more drives of its drive group are out."""
    for min_count, detection_time in ((3, DETECTION_TIME), (4, 0)):
        for start_time, end_time in find_outages(faults, DRIVE_GROUPS[drive_group_index], min_count):
            if min_count == 3:
                result.counts["writes sent beyond the budget"] += len(select_writes(writes, start_time, end_time))
            summary = f"at least {min_count} drives were out from {start_time:.3f} to {end_time:.3f}"
            result.violations += [create_violation("acknowledgment beyond the budget", summary, write)
                                  for write in select_writes(writes, start_time + detection_time, end_time)
                                  if write.reply_time < end_time]


def find_restart_waits(faults, group):
    """Returns the intervals from when most drives of a drive group have exited until all of them have returned."""
    exit_faults = [fault for fault in faults if fault.kind not in SILENT_KINDS]
    outages = find_outages(faults, group, 1)
    return [(exit_time, end_time) for exit_time, _ in find_outages(exit_faults, group, len(group) // 2 + 1)
            for start_time, end_time in outages if start_time <= exit_time < end_time]


def find_permitted_stalls(faults):
    """Returns the intervals in which the array need not acknowledge writes."""
    thresholds = [(CONTROLLERS, 2), ([OBJECT_STORE], 1), *((group, 3) for group in DRIVE_GROUPS)]
    outages = [outage for nodes, min_count in thresholds for outage in find_outages(faults, nodes, min_count)]
    return outages + [wait for group in DRIVE_GROUPS for wait in find_restart_waits(faults, group)]


def check_stalls(writes, faults, protocol, time_range, result):
    """P5: acknowledgments resume within MAX_STALL of the last one, or of the return to within the failure budget."""
    permitted_stalls = find_permitted_stalls(faults)
    reply_times = [write.reply_time for write in writes if write.is_answered and protocol in ("any", write.protocol)]
    for start_time, end_time in itertools.pairwise(sorted([*time_range, *reply_times])):
        if end_time - start_time < 0.1:
            continue
        causes = [fault for fault in faults
                  if fault.start_time < end_time and start_time < fault.end_time + RECOVERY_TIME]
        scenario = max(causes, key=lambda fault: fault.start_time).scenario if causes else "no fault"
        stall = end_time - max([start_time, *(end for start, end in permitted_stalls if start < end_time)])
        result.stalls[scenario, protocol] = max(result.stalls[scenario, protocol], stall)
        if stall > MAX_STALL:
            summary = f"{scenario}: no write was acknowledged over {protocol} from {start_time:.3f} to {end_time:.3f}"
            result.violations.append(Violation("stall", summary))


def check_faults(operations, faults, drive_group_index):
    result = FaultResult()
    writes = sorted((operation for operation in operations if operation.kind != "read"),
                    key=lambda write: write.send_time)
    result.violations += [create_violation("I/O error", operation.error, operation)
                          for operation in operations if operation.error]
    check_deposed_controllers(writes, faults, result)
    check_failure_budget(writes, faults, drive_group_index, result)
    time_range = (writes[0].send_time, max([writes[-1].send_time, *(fault.end_time for fault in faults)]))
    for protocol in ("any", "nbd", "nvme"):
        check_stalls(writes, faults, protocol, time_range, result)
    return result
