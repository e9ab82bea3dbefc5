#!/usr/bin/python3
"""Runs scenarios one after another on a temporary array, verifies all data, and prints one line per measurement last.

Consecutive scenarios share an array and its prefill where they can. docs/benchmarking.md explains the output.
"""

import argparse
import dataclasses
import fnmatch
import json
import re
import sys
from pathlib import Path

import capacity
import controller_faults
import database
import disks
import drive_faults
import expansion
import performance
import production_size
import reconnection
import replica_cost
import scaling
import snapshots
import store_faults
from bench_session import BenchOptions
from local_array import BINARY
from results import HEADER, Result, format_result
from scenario import Request
from testbed import REFERENCE_RATE, Testbed, TestbedOptions

MODULES = (
    performance, database, controller_faults, drive_faults, store_faults, disks, capacity, scaling, expansion,
    production_size, reconnection, replica_cost, snapshots,
)
SCENARIOS = {name: scenario for module in MODULES for name, scenario in module.SCENARIOS.items()}


def make_parser() -> argparse.ArgumentParser:
    listing = "\n".join(f"  {name:24}{scenario.description}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"scenarios:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("requests", nargs="+", metavar="SCENARIO[:SECONDS][@RATE]", help="SCENARIO may contain *")
    parser.add_argument("--duration", type=int, default=60, help="the default SECONDS of each phase [60]")
    parser.add_argument("--rate", type=int, default=REFERENCE_RATE, help="the default RATE, per second [250000]")
    parser.add_argument("--timeline", action="store_true", help="print the rate and p99 of each second, for plot.py")
    parser.add_argument("--threads", action="store_true", help="print the CPUs of each thread role, as USER+SYSTEM")
    parser.add_argument("--perf", type=Path, metavar="DIRECTORY", help="record a CPU profile of each phase there")
    parser.add_argument("--warm-up", type=int, help="seconds of load before a steady-state phase [SECONDS]")
    parser.add_argument("--server-binary", action="append", metavar="PATH", help="runs the array; several alternate")
    parser.add_argument("--repeat", type=int, default=1, metavar="COUNT", help="run everything on COUNT new arrays")
    for name, scope in (("workload", "the shared working set"), ("load", "every phase")):
        description = f"an option of `vdarray bench` for {scope}"
        parser.add_argument(f"--{name}", action="append", default=[], metavar="NAME[=VALUE]", help=description)
    parser.add_argument("--output", type=Path, help="file for the whole report of every phase, as JSON")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--profile", default="saltmarsh")
    parser.add_argument("--scale", type=float, default=1, help="factor for rates and working sets, to try a scenario")
    parser.add_argument("--parent-directory", type=Path, default=Path("/dev/shm"), help="where the array is created")
    parser.add_argument("--base-port", type=int)
    return parser


def parse_bench_options(assignments: list[str]) -> BenchOptions:
    return {name: value or True for name, _, value in (text.partition("=") for text in assignments)}


def make_testbed(arguments: argparse.Namespace) -> Testbed:
    up_arguments = [f"--profile={arguments.profile}", *(f"--set={setting}" for setting in arguments.settings)]
    if arguments.base_port is not None:
        up_arguments.append(f"--base-port={arguments.base_port}")
    if arguments.perf:
        arguments.perf.mkdir(parents=True, exist_ok=True)
    options = TestbedOptions(
        parent_directory=arguments.parent_directory,
        up_arguments=up_arguments,
        workload=parse_bench_options(arguments.workload),
        load=parse_bench_options(arguments.load),
        scale=arguments.scale,
        warm_up_seconds=arguments.warm_up,
        profile_directory=arguments.perf,
    )
    return Testbed(options)


def parse_requests(arguments: argparse.Namespace, testbed: Testbed) -> list[Request]:
    requests = []
    for text in arguments.requests:
        match = re.fullmatch(r"([^:@]+)(?::([1-9]\d*))?(?:@([1-9]\d*))?", text)
        if not match or not (names := fnmatch.filter(SCENARIOS, match[1])):
            raise SystemExit(f"{text!r} is not SCENARIO[:SECONDS][@RATE]; --help lists the scenarios")
        duration, rate = int(match[2] or arguments.duration), int(match[3] or arguments.rate)
        requests += [Request(name, duration, rate, testbed) for name in names]
    return requests


def main() -> None:
    arguments = make_parser().parse_args()
    testbed = make_testbed(arguments)
    requests = parse_requests(arguments, testbed)
    results: list[Result] = []
    try:
        for binary in (arguments.server_binary or [BINARY]) * arguments.repeat:
            testbed.server_binary = binary
            for result in (result for request in requests for result in SCENARIOS[request.name].measure(request)):
                if arguments.server_binary:
                    result.figures["server"] = binary
                results.append(result)
                print(format_result(result), file=sys.stderr)
            testbed.release_array()
    finally:
        testbed.remove_array()
        lines = [format_result(result, arguments.timeline, arguments.threads) for result in results]
        print(HEADER, *lines, sep="\n", flush=True)
        if arguments.output:
            arguments.output.write_text(json.dumps([dataclasses.asdict(result) for result in results]))
    overheads = [f"{stage}_s={seconds:.1f}" for stage, seconds in testbed.overhead_seconds.items()]
    print(f"verified_bytes={testbed.verified_bytes}", *overheads)


if __name__ == "__main__":
    main()
