#!/usr/bin/env python3
"""Checks a recorded run against the promises, prints a summary, and exits with status 1 after any violation."""

import argparse
import collections
import functools
import gc
import itertools
import json
import multiprocessing
import sys
from pathlib import Path

from audit_check import check_audit_log
from contents_check import check_contents
from cut_check import check_cuts, find_cut_bounds, get_cuts, get_snapshot_operations
from fault_check import check_faults
from history_check import HistoryCheck
from records import (COMMANDS_FILE, EVENTS_FILE, FAULTS_FILE, STEPS_FILE, VOLUMES_FILE, Command, Fault, Operation, Step,
                     get_history_path, read_records)

MAX_EXAMPLE_COUNT = 3


def check_volume(directory, faults, steps, volume):
    """Returns the FaultResult of volume with all its violations, and the CutBounds of its snapshots."""
    operations = read_records(get_history_path(directory, volume["name"]), Operation)
    result = check_faults(operations, faults, volume["log_drive_group"])
    history = HistoryCheck(operations + get_snapshot_operations(steps, volume["name"]))
    result.violations += history.find_violations()
    for violation in result.violations:
        violation.evidence = f"{volume['name']}: {violation.evidence}"
    result.counts["operations"] = len(operations)
    result.counts["resent writes"] = sum(bool(operation.fenced_ids) for operation in operations)
    result.counts.update(f"answered {operation.protocol} {operation.kind} requests"
                         for operation in operations if operation.is_answered)
    return result, list(find_cut_bounds(history, get_cuts(steps, volume["name"])))


def print_summary(results, faults, steps, commands):
    for name, count in sorted(sum((result.counts for result in results), collections.Counter()).items()):
        print(f"{name}: {count}")
    print(f"snapshot steps: {dict(collections.Counter(step.kind for step in steps))}")
    print(f"acknowledged changes: {sum(command.is_acknowledged for command in commands)} of {len(commands)}")
    print(f"node faults: {len(faults)} {dict(collections.Counter(fault.kind for fault in faults))}")
    print(f"{'longest stall in seconds':40}    any    nbd   nvme")
    for scenario in sorted({scenario for result in results for scenario, _ in result.stalls}):
        stalls = (max(result.stalls[scenario, protocol] for result in results) for protocol in ("any", "nbd", "nvme"))
        print(f"{scenario:40}" + "".join(f"{stall:7.2f}" for stall in stalls))


def check_record(directory):
    """Prints the summary and examples of each kind of violation, and returns the violations."""
    volumes = json.loads((directory / VOLUMES_FILE).read_text())
    faults = read_records(directory / FAULTS_FILE, Fault)
    steps = read_records(directory / STEPS_FILE, Step)
    commands = read_records(directory / COMMANDS_FILE, Command)
    # The file is absent if the array could not list its events, and then every record counts as missing.
    events = json.loads((directory / EVENTS_FILE).read_text()) if (directory / EVENTS_FILE).exists() else []
    # The operations have no reference cycles, and scanning millions of them would dominate the run time.
    with multiprocessing.Pool(min(len(volumes), multiprocessing.cpu_count()), initializer=gc.disable) as pool:
        check = functools.partial(check_volume, directory, faults, steps)
        results, cut_bounds = zip(*pool.map(check, volumes, chunksize=1))
    print_summary(results, faults, steps, commands)
    violations = [violation for result in results for violation in result.violations]
    violations += check_cuts(itertools.chain(*cut_bounds)) + check_contents(steps) + check_audit_log(commands, events)
    for kind in sorted({violation.kind for violation in violations}):
        examples = [violation.evidence for violation in violations if violation.kind == kind]
        print(f"VIOLATION {kind}: {len(examples)}", *examples[:MAX_EXAMPLE_COUNT], sep="\n  ")
    print(f"violations: {len(violations)}")
    return violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help=f"the output of record_workload.py, with a {FAULTS_FILE}")
    sys.exit(int(bool(check_record(parser.parse_args().directory))))
