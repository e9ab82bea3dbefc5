#!/usr/bin/env python3
"""Creates volumes on a running array, and records a workload on them. SIGTERM ends the load before --duration.

Other arguments, such as --directory DIR or --config FILE, are passed to vdarray to select the array.
"""

import argparse
import asyncio
import json
import multiprocessing
import signal
import subprocess
import sys
from pathlib import Path

from records import VOLUMES_FILE, get_history_path, get_time
from workload import HOST_NQNS, Workload

VOLUME_COUNT = 8


def run_json(arguments, *command):
    return json.loads(subprocess.check_output([arguments.binary, *command, "--json", *arguments.array_selection]))


def create_volumes(arguments):
    names = [f"promise{index}" for index in range(VOLUME_COUNT)]
    volumes = run_json(arguments, "volume", "create", *names, "--size", "300GB")
    for index, nqn in enumerate(HOST_NQNS):
        has_address = index == 0 and arguments.client_address
        address_options = ["--address", arguments.client_address] if has_address else []
        run_json(arguments, "host", "add", f"promise-host{index}", "--nqn", nqn, *address_options)
        run_json(arguments, "host", "grant", f"promise-host{index}", *names)
    return volumes


def record_volume(output_directory, status, volume, rate, should_stop):
    """Exits with an error after an exception in a callback, such as for a reply that violates the protocol."""
    async def run_workload(workload):
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        await workload.run(rate, should_stop)

    errors = []
    controllers = {controller["name"]: controller for controller in status["controllers"]}
    subsystem_nqn = f"nqn.2027-01.dev.vdarray:{status['array_name']}"
    with open(get_history_path(output_directory, volume["name"]), "w") as file:
        asyncio.run(run_workload(Workload(volume, controllers, subsystem_nqn, file)))
    if errors:
        sys.exit(f"{volume['name']}: {errors}")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="vdarray")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--rate", type=float, default=4000, help="requests per second over all volumes")
    parser.add_argument("--client-address", help="the IP address of this machine, for a remote array")
    arguments, array_selection = parser.parse_known_args()
    arguments.array_selection = array_selection
    return arguments


def main():
    arguments = parse_arguments()
    stop_time = multiprocessing.RawValue("d", get_time() + arguments.duration)
    signal.signal(signal.SIGTERM, lambda *_: setattr(stop_time, "value", 0))
    volumes = create_volumes(arguments)
    status = run_json(arguments, "status")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    (arguments.output_directory / VOLUMES_FILE).write_text(json.dumps(volumes))
    weights = [rank**-0.5 for rank in range(1, len(volumes) + 1)]
    processes = []
    for volume, weight in zip(volumes, weights):
        rate = arguments.rate * weight / sum(weights)
        processes.append(multiprocessing.get_context("fork").Process(target=record_volume, args=(
            arguments.output_directory, status, volume, rate, lambda: get_time() > stop_time.value)))
        processes[-1].start()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
