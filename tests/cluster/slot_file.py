"""Reads and damages the strips in a drive's slot file, by docs/formats/slot-file.md."""

import contextlib
import os
import struct
from dataclasses import dataclass, field
from pathlib import Path

from harness import DRIVES

REGION_SIZE = 4 << 30
TABLE_SIZE = 256 << 10
ENTRY = struct.Struct("<QQQHHIQQII8x")


@dataclass
class LocalStrip:
    """Has the methods of a Path that tests apply to objects too."""

    path: Path
    name: str
    size: int
    sequence: int
    slots: list = field(default_factory=list)  # Of (strip offset, size, file offset, entry offset).

    def read_bytes(self):
        with self.path.open("rb") as file:
            parts = [os.pread(file.fileno(), size, file_offset) for _, size, file_offset, _ in sorted(self.slots)]
        return b"".join(parts)[:self.size]

    def write_bytes(self, data):
        with self.path.open("r+b") as file:
            for strip_offset, size, file_offset, _ in self.slots:
                os.pwrite(file.fileno(), data[strip_offset:strip_offset + size], file_offset)

    def unlink(self):
        """Also erases the data, because a running drive has the table in memory."""
        self.write_bytes(bytes(self.size))
        with self.path.open("r+b") as file:
            for *_, entry_offset in self.slots:
                os.pwrite(file.fileno(), bytes(ENTRY.size), entry_offset)


def overwrite_strip(strip, data):
    """Replaces the first bytes of a LocalStrip or of an object's file, which is not truncated meanwhile."""
    if isinstance(strip, LocalStrip):
        strip.write_bytes(data)
    else:
        with strip.open("r+b") as file:
            file.write(data)


def read_entries(path):
    """Yields the offset and the fields of each entry of the table."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for region_offset in range(0, path.stat().st_size, REGION_SIZE):
            table = os.pread(file.fileno(), TABLE_SIZE, region_offset)
            for index, fields in enumerate(ENTRY.iter_unpack(table)):
                yield region_offset + index * ENTRY.size, fields


def list_local_strips(cluster, drives=DRIVES):
    """Returns the strips on the local disks of `drives`, sorted by name: the object key with "-" in place of "/"."""
    nodes, strips = cluster.get_nodes(), {}
    for directory in (cluster.directory / nodes[name]["data_directory"] for name in drives):
        for path in directory.glob("*-slots-*"):
            for entry_offset, fields in read_entries(path):
                array_id, epoch, number, drive, shard, size, sequence, file_offset, strip_offset, slot_size = fields
                if sequence != 0:
                    name = f"{array_id:016x}-strips-{drive:04x}-{shard:04x}-{epoch:016x}-{number:016x}"
                    strip = strips.setdefault((name, sequence), LocalStrip(path, name, size, sequence))
                    strip.slots.append((strip_offset, slot_size, file_offset, entry_offset))
    return {name: strips[name, sequence] for name, sequence in sorted(strips)}
