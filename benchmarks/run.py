#!/usr/bin/python3
"""Runs the reference benchmark once, and prints its headline figures last, one `name: value` per line."""

import argparse
import json
from pathlib import Path

from scenario import add_environment_options, get_phase_figures, make_environment


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, help="file for the whole report")
    add_environment_options(parser)
    arguments = parser.parse_args()
    environment = make_environment(arguments)
    with environment.create_array() as array:
        report = array.start_bench(environment.make_options()).wait_for_report()
    if arguments.output:
        arguments.output.write_text(json.dumps(report))
    print(f"profile: {' '.join([environment.profile, environment.protocol, *environment.settings])}")
    print(f"verified_bytes: {report['verified_bytes']}")
    for phase in report["phases"]:
        for name, value in get_phase_figures(phase).items():
            print(f"{name}: {value}")


if __name__ == "__main__":
    main()
