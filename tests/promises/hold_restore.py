"""Takes holds during the faults, restores the last one after the run, and records the snapshots that it has."""

import asyncio
import json

from export_client import ExportClient
from payload import decode_payload
from record_workload import get_targets
from records import (COMMANDS_FILE, REGION_SIZE, STEPS_FILE, VOLUMES_FILE, Command, Step, get_time, read_records,
                     write_record)
from rotations import repeat_command

HOLD_NAME = "promise-check"


def renew_hold(array):
    if array.hold_interval:
        repeat_command(array, "array", "release", HOLD_NAME)
    start_time = get_time()
    repeat_command(array, "array", "hold", HOLD_NAME)
    array.hold_interval = (start_time, get_time())


def find_held_snapshots(reads, start_time, end_time):
    """Returns the names of the snapshots that were read both before start_time and after end_time."""
    return ({step.export for step in reads if step.end_time < start_time}
            & {step.export for step in reads if step.start_time > end_time})


def find_deleted_volumes(commands, steps, start_time, end_time):
    """Returns the names of the volumes that the workload can have left deleted between start_time and end_time."""
    return {command.arguments[2] for command in commands
            if command.arguments[:2] == ["volume", "delete"] and command.start_time < end_time
            and not any(step.kind == "undelete" and step.export == command.arguments[2]
                        and command.end_time < step.end_time < start_time for step in steps)}


async def repeat_read(client, step, volume_id):
    offsets, start_time = sorted({offset - offset % REGION_SIZE for offset, _, _ in step.extents}), get_time()
    replies = await client.read_regions(step.export, offsets, protocols=["nbd"])
    extents = [extent for offset, data in zip(offsets, replies) for extent in decode_payload(volume_id, offset, data)]
    return Step("read", step.export, start_time, get_time(), step.source, extents)


def record_restored_snapshots(array, record_directory):
    """Appends a read of each restored snapshot to the steps, and a failure for each that the hold must have."""
    volume_ids = {volume["name"]: volume["id"] for volume in json.loads((record_directory / VOLUMES_FILE).read_text())}
    steps = read_records(record_directory / STEPS_FILE, Step)
    commands = read_records(record_directory / COMMANDS_FILE, Command)
    reads = [step for step in steps if step.kind == "read" and "@" in step.export]
    last_reads = {step.export: step for step in reads}
    array.restore_hold(HOLD_NAME)
    deleted_names = {volume["name"] for volume in json.loads(array.run_cli("volume", "list", "--deleted", "--json"))}
    for name in deleted_names & find_deleted_volumes(commands, steps, *array.hold_interval):
        array.run_cli("volume", "undelete", name)
    names = {snapshot["name"] for snapshot in json.loads(array.run_cli("snapshot", "list", "--json"))} & set(last_reads)
    client = ExportClient(*get_targets(json.loads(array.run_cli("status", "--json"))))
    with open(record_directory / STEPS_FILE, "a") as file:
        for name in find_held_snapshots(reads, *array.hold_interval) - names:
            write_record(file, Step("failure", name, *array.hold_interval, source="the restored hold lacks it"))
        for step in map(last_reads.get, names):
            write_record(file, asyncio.run(repeat_read(client, step, volume_ids[step.source])))
    print(f"snapshots read from the restored hold: {len(names)}")
