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
import drive_faults
import performance
from results import HEADER, Result, format_result
from scenario import Request
from testbed import Testbed

SCENARIOS = performance.SCENARIOS | controller_faults.SCENARIOS | drive_faults.SCENARIOS | capacity.SCENARIOS


def make_parser() -> argparse.ArgumentParser:
    listing = "\n".join(f"  {name:24}{scenario.description}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"scenarios:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("requests", nargs="+", metavar="SCENARIO[:SECONDS][@RATE]", help="SCENARIO may contain *")
    parser.add_argument("--duration", type=int, default=60, help="the default SECONDS of each phase [60]")
    parser.add_argument("--rate", type=int, default=250_000, help="the default RATE, in requests per second [250000]")
    parser.add_argument("--timeline", action="store_true", help="print each second of a fault scenario, for plot.py")
    parser.add_argument("--output", type=Path, help="file for the whole report of every phase, as JSON")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--profile", default="saltmarsh")
    parser.add_argument("--scale", type=float, default=1, help="factor for rates and working sets, to try a scenario")
    parser.add_argument("--parent-directory", type=Path, default=Path("/dev/shm"), help="where the array is created")
    parser.add_argument("--base-port", type=int)
    return parser


def make_testbed(arguments: argparse.Namespace) -> Testbed:
    up_arguments = [f"--profile={arguments.profile}", *(f"--set={setting}" for setting in arguments.settings)]
    if arguments.base_port is not None:
        up_arguments.append(f"--base-port={arguments.base_port}")
    return Testbed(arguments.parent_directory, up_arguments, arguments.scale)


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
        for request in requests:
            for result in SCENARIOS[request.name].measure(request):
                results.append(result)
                print(format_result(result, has_timeline=False), file=sys.stderr)
        testbed.release_array()
    finally:
        testbed.remove_array()
        print(HEADER, *(format_result(result, arguments.timeline) for result in results), sep="\n", flush=True)
        if arguments.output:
            arguments.output.write_text(json.dumps([dataclasses.asdict(result) for result in results]))
    print(f"verified_bytes={testbed.verified_bytes}")


if __name__ == "__main__":
    main()
