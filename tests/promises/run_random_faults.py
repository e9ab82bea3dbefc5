#!/usr/bin/env python3
"""Records a workload on a new local array under random faults, and checks the record."""

import argparse
import concurrent.futures
import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from check_record import MAX_EXAMPLE_COUNT, check_record
from fault_scenarios import SCENARIOS
from faulty_array import FaultyArray
from hold_restore import record_restored_snapshots, renew_hold
from plaintext_check import find_plaintext_files
from records import FAULTS_FILE, VOLUMES_FILE, get_time, write_record
from rotations import rotate_key, rotate_secret

# One for each scenario in turn.
MAINTENANCE_ACTIONS = [rotate_key, renew_hold, rotate_secret, None]


@contextlib.contextmanager
def record_workload(arguments, array, record_directory):
    workload = subprocess.Popen([sys.executable, Path(__file__).with_name("record_workload.py"), "--duration=inf",
                                 f"--binary={arguments.binary}", f"--rate={arguments.rate}",
                                 f"--volume-count={arguments.volume_count}", f"--seed={arguments.seed}",
                                 f"--output-directory={record_directory}", f"--directory={array.directory}"])
    try:
        while workload.poll() is None and not (record_directory / VOLUMES_FILE).exists():
            time.sleep(0.1)
        time.sleep(1)
        yield
    finally:
        workload.terminate()
        workload.wait()
    if workload.returncode != 0:
        raise RuntimeError(f"the workload exited with {workload.returncode}")


def run_scenario(array, random_source, scenario, run_maintenance):
    """run_maintenance, unless it is None, starts either just before the first fault or during the faults."""
    def run_action():
        if run_maintenance:
            time.sleep(max(action_delay, 0))
            run_maintenance(array)
            print(f"{get_time():.3f} completed {run_maintenance.__name__}", flush=True)

    action_delay = random.choice([random.uniform(-0.1, 0), random.uniform(0, 1)])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        completion = executor.submit(run_action)
        time.sleep(max(-action_delay, 0))
        scenario(array, random_source)
        array.recover_nodes()
        completion.result()
    array.wait_until_healthy()


def run_scenarios(array, random_source, duration, scenario_count):
    end_time = get_time() + duration
    scenarios = itertools.chain(SCENARIOS, iter(lambda: random_source.choice(SCENARIOS), None))
    scenarios = itertools.takewhile(lambda _: get_time() < end_time, itertools.islice(scenarios, scenario_count))
    for index, scenario in enumerate(scenarios):
        array.scenario = scenario.__name__
        print(f"{get_time():.3f} scenario {index + 1}: {array.scenario}", flush=True)
        run_scenario(array, random_source, scenario, MAINTENANCE_ACTIONS[index % len(MAINTENANCE_ACTIONS)])
        time.sleep(random_source.uniform(0.5, 2))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/vdarray")
    parser.add_argument("--output-directory", type=Path, required=True,
                        help="a new directory for the array and the record; removed if the run passes")
    parser.add_argument("--duration", type=float, default=1800, help="seconds")
    parser.add_argument("--scenario-count", type=int, help="ends the run after this many, before --duration")
    parser.add_argument("--rate", type=float, default=4000, help="requests per second, besides those of hot volumes")
    parser.add_argument("--volume-count", type=int, default=8)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32), help="selects the faults and requests")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `cluster up`")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"seed: {arguments.seed}", flush=True)
    arguments.output_directory.mkdir(parents=True)
    record_directory = arguments.output_directory / "record"
    record_directory.mkdir()
    random_source = random.Random(arguments.seed)
    random.seed(f"maintenance {arguments.seed}")
    array = FaultyArray(arguments.binary, arguments.output_directory / "array", random_source,
                        random.Random(f"damage {arguments.seed}"))
    try:
        array.start(arguments.base_port, arguments.set)
        array.save_log_snapshots()
        with record_workload(arguments, array, record_directory):
            run_scenarios(array, random_source, arguments.duration, arguments.scenario_count)
        array.stop()
        plaintext_files = find_plaintext_files(array.directory)  # A restore wipes the drives.
        if array.hold_interval:
            record_restored_snapshots(array, record_directory)
    finally:
        array.stop()
        with open(record_directory / FAULTS_FILE, "w") as file:
            for fault in array.faults:
                write_record(file, fault)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # The check ends its worker processes with SIGTERM.
    for destination in ("worker", "controller"):
        print(f"shard moves to another {destination}: {array.count_shard_moves(destination)}")
    print(f"files with plaintext: {len(plaintext_files)}", *plaintext_files[:MAX_EXAMPLE_COUNT], sep="\n  ")
    failures = [f"{violation.kind}: {violation.evidence}" for violation in check_record(record_directory)]
    failures += [f"plaintext in {path}" for path in plaintext_files]
    if failures:
        print(f"the record and the nodes' logs are in {arguments.output_directory}")
        return "VIOLATION " + " ".join(failures[0].split())
    shutil.rmtree(arguments.output_directory)


if __name__ == "__main__":
    sys.exit(main())
