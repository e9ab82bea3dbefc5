#!/usr/bin/env python3
"""Creates volumes on a running array, and records a workload on them. SIGTERM ends the load before --duration.

Other arguments, such as --directory DIR or --config FILE, are passed to vdarray to select the array.
"""

import argparse
import asyncio
import functools
import json
import multiprocessing
import random
import signal
import subprocess
import sys
from pathlib import Path

from records import VOLUMES_FILE, get_history_path, get_time
from workload import HOST_NQNS, ProcessBarrier, Workload

# A few volumes at a time receive additional load, so that shards move between workers and controllers.
HOT_VOLUME_COUNT = 2
HOT_RATE_SHARE = 0.2  # Of --rate, for each hot volume.
HOT_DURATION = 5


def run_json(arguments, *command):
    return json.loads(subprocess.check_output([arguments.binary, *command, "--json", *arguments.array_selection]))


def create_volumes(arguments):
    names = [f"promise{index}" for index in range(arguments.volume_count)]
    volumes = run_json(arguments, "volume", "create", *names, "--size", "300GB")
    for index, nqn in enumerate(HOST_NQNS):
        has_address = index == 0 and arguments.client_address
        address_options = ["--address", arguments.client_address, "--multi-conn"] if has_address else []
        run_json(arguments, "host", "add", f"promise-host{index}", "--nqn", nqn, *address_options)
        run_json(arguments, "host", "grant", f"promise-host{index}", *names)
    return volumes


@functools.lru_cache(maxsize=1)
def choose_hot_volumes(period_index, volume_count):
    """Returns the same volume indexes in every process."""
    return random.Random(period_index).sample(range(volume_count), HOT_VOLUME_COUNT)


def get_volume_load(arguments, volume_index):
    """Returns the volume's current requests per second, and whether it is hot."""
    weights = [rank**-0.5 for rank in range(1, arguments.volume_count + 1)]
    is_hot = volume_index in choose_hot_volumes(int(get_time() / HOT_DURATION), arguments.volume_count)
    return arguments.rate * (weights[volume_index] / sum(weights) + is_hot * HOT_RATE_SHARE), is_hot


def record_volume(output_directory, status, volume, get_load, should_stop, idle_barrier):
    """Exits with an error after an exception in a callback, such as for a reply that violates the protocol."""
    async def run_workload(workload):
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        await workload.run(get_load, should_stop, idle_barrier)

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
    parser.add_argument("--rate", type=float, default=4000, help="requests per second, besides those of hot volumes")
    parser.add_argument("--volume-count", type=int, default=8)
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
    idle_barrier = ProcessBarrier(len(volumes))
    processes = []
    for index, volume in enumerate(volumes):
        get_load = functools.partial(get_volume_load, arguments, index)
        processes.append(multiprocessing.get_context("fork").Process(target=record_volume, args=(
            arguments.output_directory, status, volume, get_load, lambda: get_time() > stop_time.value, idle_barrier)))
        processes[-1].start()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
