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

from admin_client import AdminClient
from export_client import BACKUP_HOST, BACKUP_HOST_NQN, ExportClient
from records import COMMANDS_FILE, EVENTS_FILE, STEPS_FILE, TOKEN_NAME, VOLUMES_FILE, get_history_path, get_time
from snapshot_workload import SnapshotWorkload
from workload import HOST_NQNS, ProcessBarrier, Workload, create_regions

# A few volumes at a time receive additional load, so that shards move between workers and controllers.
HOT_VOLUME_COUNT = 2
HOT_RATE_SHARE = 0.2  # Of --rate, for each hot volume.
HOT_DURATION = 5
VOLUMES_PER_SNAPSHOT_WORKLOAD = 5


def run_json(arguments, *command):
    return json.loads(subprocess.check_output([arguments.binary, *command, "--json", *arguments.array_selection]))


def create_volumes(arguments):
    names = [f"promise{index}" for index in range(arguments.volume_count)]
    volumes = run_json(arguments, "volume", "create", *names, "--size", "300GB")
    hosts = {f"promise-host{index}": ["--nqn", nqn] for index, nqn in enumerate(HOST_NQNS)}
    address_options = ["--address", arguments.client_address, "--multi-conn"] if arguments.client_address else []
    hosts[BACKUP_HOST] = ["--nqn", BACKUP_HOST_NQN, *address_options]
    for host, options in hosts.items():
        run_json(arguments, "host", "add", host, *options)
        run_json(arguments, "host", "grant", host, *names)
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


def run_workloads(name, *coroutines):
    """Exits with an error after an exception in a callback, such as for a reply that violates the protocol."""
    async def run_coroutines():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        await asyncio.gather(*coroutines)

    errors = []
    asyncio.run(run_coroutines())
    if errors:
        sys.exit(f"{name}: {errors}")


def get_targets(status):
    """Returns the controllers by name, and the subsystem NQN."""
    controllers = {controller["name"]: controller for controller in status["controllers"]}
    return controllers, f"nqn.2027-01.dev.vdarray:{status['array_name']}"


def record_volume(arguments, status, volume_index, volume, regions, idle_barrier, should_stop):
    random.seed(f"volume {volume_index} {arguments.seed}")
    with open(get_history_path(arguments.output_directory, volume["name"]), "w") as file:
        workload = Workload(volume, regions, *get_targets(status), file)
        get_load = functools.partial(get_volume_load, arguments, volume_index)
        run_workloads(volume["name"], workload.run(get_load, should_stop, idle_barrier))


def record_snapshots(arguments, status, token, volumes, regions, should_stop):
    random.seed(f"snapshots {arguments.seed}")
    with (open(arguments.output_directory / COMMANDS_FILE, "w", buffering=1) as commands_file,
          open(arguments.output_directory / STEPS_FILE, "w") as steps_file):
        admin = AdminClient(arguments.binary, arguments.array_selection, token, commands_file)
        workloads = [SnapshotWorkload(volumes, regions, admin, ExportClient(*get_targets(status)), steps_file)
                     for _ in range(max(1, len(volumes) // VOLUMES_PER_SNAPSHOT_WORKLOAD))]
        run_workloads("snapshots", *(workload.run(should_stop) for workload in workloads))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="vdarray")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--rate", type=float, default=4000, help="requests per second, besides those of hot volumes")
    parser.add_argument("--volume-count", type=int, default=8)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32), help="selects the requests")
    parser.add_argument("--client-address", help="the IP address of this machine, for a remote array")
    arguments, array_selection = parser.parse_known_args()
    arguments.array_selection = array_selection
    return arguments


def main():
    arguments = parse_arguments()
    stop_time = multiprocessing.RawValue("d", get_time() + arguments.duration)
    signal.signal(signal.SIGTERM, lambda *_: setattr(stop_time, "value", 0))
    random.seed(f"regions {arguments.seed}")
    volumes = create_volumes(arguments)
    regions = {volume["name"]: create_regions(volume) for volume in volumes}
    token = run_json(arguments, "token", "create", TOKEN_NAME, "--role", "administrator")["token"]
    status = run_json(arguments, "status")
    for volume in volumes:
        volume["log_drive_group"] = status["shards"][volume["shard"]]["log_drive_group"]
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    (arguments.output_directory / VOLUMES_FILE).write_text(json.dumps(volumes))
    idle_barrier = ProcessBarrier(len(volumes))
    recorders = [functools.partial(record_volume, arguments, status, index, volume, regions[volume["name"]],
                                   idle_barrier)
                 for index, volume in enumerate(volumes)]
    recorders.append(functools.partial(record_snapshots, arguments, status, token, volumes, regions))
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=record, args=[lambda: get_time() > stop_time.value]) for record in recorders]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    (arguments.output_directory / EVENTS_FILE).write_text(json.dumps(run_json(arguments, "events", "--all")))
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
