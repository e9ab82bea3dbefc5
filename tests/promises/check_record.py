#!/usr/bin/env python3
"""Checks a recorded run against the promises, prints a summary, and exits with status 1 after any violation."""

import argparse
import collections
import functools
import gc
import json
import multiprocessing
import sys
from pathlib import Path

from fault_check import check_faults
from history_check import check_history
from records import DRIVE_GROUPS, FAULTS_FILE, VOLUMES_FILE, Fault, Operation, get_history_path, read_records

MAX_EXAMPLE_COUNT = 3


def get_group_index(volume):
    return volume["shard"] // 2 % len(DRIVE_GROUPS)


def check_volume(directory, faults, volume):
    operations = read_records(get_history_path(directory, volume["name"]), Operation)
    result = check_faults(operations, faults, get_group_index(volume))
    result.violations += check_history(operations)
    for violation in result.violations:
        violation.evidence = f"{volume['name']}: {violation.evidence}"
    result.counts["operations"] = len(operations)
    result.counts["resent writes"] = sum(bool(operation.fenced_ids) for operation in operations)
    result.counts.update(f"answered {operation.protocol} {operation.kind} requests"
                         for operation in operations if operation.is_answered)
    return result


def print_summary(results, faults):
    for name, count in sorted(sum((result.counts for result in results), collections.Counter()).items()):
        print(f"{name}: {count}")
    print(f"node faults: {len(faults)} {dict(collections.Counter(fault.kind for fault in faults))}")
    print(f"{'longest stall in seconds':40}    any    nbd   nvme")
    for scenario in sorted({scenario for result in results for scenario, _ in result.stalls}):
        stalls = (max(result.stalls[scenario, protocol] for result in results) for protocol in ("any", "nbd", "nvme"))
        print(f"{scenario:40}" + "".join(f"{stall:7.2f}" for stall in stalls))


def check_record(directory):
    """Prints the summary and examples of each kind of violation, and returns the number of violations."""
    volumes = json.loads((directory / VOLUMES_FILE).read_text())
    faults = read_records(directory / FAULTS_FILE, Fault)
    # The operations have no reference cycles, and scanning millions of them would dominate the run time.
    with multiprocessing.Pool(min(len(volumes), multiprocessing.cpu_count()), initializer=gc.disable) as pool:
        results = pool.map(functools.partial(check_volume, directory, faults), volumes, chunksize=1)
    print_summary(results, faults)
    violations = [violation for result in results for violation in result.violations]
    for kind in sorted({violation.kind for violation in violations}):
        examples = [violation.evidence for violation in violations if violation.kind == kind]
        print(f"VIOLATION {kind}: {len(examples)}", *examples[:MAX_EXAMPLE_COUNT], sep="\n  ")
    print(f"violations: {len(violations)}")
    return len(violations)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help=f"the output of record_workload.py, with a {FAULTS_FILE}")
    sys.exit(int(check_record(parser.parse_args().directory) > 0))
