"""The record of a run: a directory with one history per volume, and the files that are named below.

Times are Unix times in seconds. All operations, steps and commands are timed by the monotonic clock of one machine.
"""

import dataclasses
import json
import math
import time
from pathlib import Path

SECTOR_SIZE = 512
BLOCK_SIZE = 4096
REGION_SIZE = 256 * 1024
MAX_ATOMIC_SIZE = 64 * 1024
ZERO_ID = 0  # In Operation.extents: sectors that contain only zeroes.
CORRUPT_ID = -1  # In Operation.extents: sectors that no write to this address produced.
VOLUMES_FILE = "volumes.json"
FAULTS_FILE = "faults.jsonl"
STEPS_FILE = "steps.jsonl"
COMMANDS_FILE = "commands.jsonl"
EVENTS_FILE = "events.json"
TOKEN_NAME = "promise-check"
CONTROLLERS = ["controller-0", "controller-1"]
DRIVE_GROUPS = [[f"drive-{index:02}" for index in range(first, first + 7)] for first in (0, 7)]
OBJECT_STORE = "object-store"
DEPOSED_KIND = "deposed"  # In Fault.kind: repeats a pause of a controller during which its peer acquired a new view.
CLOCK_OFFSET = time.time() - time.monotonic()


def get_time():
    return time.monotonic() + CLOCK_OFFSET


@dataclasses.dataclass(slots=True)
class Operation:
    """One request on one connection. A resend is a new operation with its own payload."""

    id: int
    kind: str  # "read", "write" or "zero".
    offset: int
    length: int
    send_time: float
    reply_time: float = math.inf  # Infinite without a successful reply.
    extents: list = ()  # What a read returned, as (offset, length, id of the write).
    fenced_ids: list = ()  # Abandoned earlier attempts, which must not be applied after this one.
    protocol: str = "nbd"
    controller: str = CONTROLLERS[0]
    connect_time: float = 0  # When the handshake of its connection had completed.
    error: str = ""  # An error status on a connection that the client had not abandoned.

    @property
    def is_answered(self):
        return self.reply_time != math.inf

    def describe(self):
        reply = f"answered at {self.reply_time:.6f}" if self.is_answered else "not answered"
        result = f", returned (offset, length, write) {self.extents}" if self.extents else ""
        return (f"#{self.id} {self.kind} {self.offset}+{self.length} over {self.protocol} to {self.controller}, "
                f"sent at {self.send_time:.6f}, {reply}{result}")


@dataclasses.dataclass(slots=True)
class Fault:
    """A fault of one node, which was in effect during the whole of [start_time, end_time]."""

    scenario: str
    kind: str
    node: str
    start_time: float
    end_time: float = math.inf


@dataclasses.dataclass(slots=True)
class Step:
    """A completed step of the snapshot workload on export, which is a volume or VOLUME@SNAPSHOT. The kinds are:

    cut: export is a new snapshot of the loaded volume `source`, from an instant between start_time and end_time.
    dependent write: extents were written to a loaded volume. end_time is infinite without a reply.
    snapshot, clone, rollback, undelete: export received the contents of source, which had no writer.
    write, read: extents, as in Operation, were written to or returned by export. A read's source is the loaded
        volume from which export derives.
    map: extents are the (offset, length) ranges that the array reports as changed between source and export.
    failure: the action `export` timed out or got an I/O error, which source describes.
    """

    kind: str
    export: str
    start_time: float
    end_time: float
    source: str = ""
    extents: list = ()


@dataclasses.dataclass(slots=True)
class Command:
    """One run of vdarray."""

    arguments: list
    start_time: float
    end_time: float
    is_acknowledged: bool
    output: object = None  # The JSON result, or the error message.


@dataclasses.dataclass
class Violation:
    kind: str
    evidence: str


def create_violation(kind, summary, *operations):
    return Violation(kind, "\n    ".join([summary, *(operation.describe() for operation in operations)]))


def get_history_path(directory, volume_name):
    return Path(directory) / f"{volume_name}.jsonl"


def write_record(file, record):
    """Appends an Operation, Fault, Step or Command as a JSON array of its fields."""
    file.write(json.dumps([getattr(record, name) for name in record.__slots__]) + "\n")


def read_records(path, record_type):
    with open(path) as file:
        return [record_type(*json.loads(line)) for line in file]
