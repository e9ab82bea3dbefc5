"""Sector contents that identify the volume, the address and the write that produced them."""

import random
import struct

from records import CORRUPT_ID, SECTOR_SIZE, ZERO_ID

PLAINTEXT_MARKER = b"Plain7xQ"  # Has no repetition, so compression keeps its first occurrence in a block.
HEADER = struct.Struct("<8sQQQ")
BODY_SIZE = SECTOR_SIZE - HEADER.size
ZERO_SECTOR = bytes(SECTOR_SIZE)
POOL_SIZE = 1 << 20
BODY_POOL = random.Random(0).randbytes(POOL_SIZE + BODY_SIZE)


def encode_sector(volume_id, offset, write_id):
    """Every fourth write repeats one body in all its sectors, so that it is compressible."""
    pool_index = (write_id * 7919 + (offset if write_id % 4 else 0)) % POOL_SIZE
    return HEADER.pack(PLAINTEXT_MARKER, write_id, volume_id, offset) + BODY_POOL[pool_index:pool_index + BODY_SIZE]


def encode_payload(volume_id, offset, length, write_id):
    sector_offsets = range(offset, offset + length, SECTOR_SIZE)
    return b"".join([encode_sector(volume_id, sector_offset, write_id) for sector_offset in sector_offsets])


def identify_sector(volume_id, offset, sector):
    if sector == ZERO_SECTOR:
        return ZERO_ID
    write_id = HEADER.unpack_from(sector)[1]
    return write_id if write_id and sector == encode_sector(volume_id, offset, write_id) else CORRUPT_ID


def decode_payload(volume_id, offset, data):
    """Compares every byte, and returns the maximal extents [offset, length, write id] of data."""
    extents = []
    for start in range(0, len(data), SECTOR_SIZE):
        write_id = identify_sector(volume_id, offset + start, data[start:start + SECTOR_SIZE])
        if extents and extents[-1][2] == write_id:
            extents[-1][1] += SECTOR_SIZE
        else:
            extents.append([offset + start, SECTOR_SIZE, write_id])
    return extents
