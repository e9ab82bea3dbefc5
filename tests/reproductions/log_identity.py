"""Makes a copy of a log file undetectable, like a disk that was reverted in place.

See docs/formats/log-device.md. Only evidence of a later state can then refuse the copy.
"""
import fcntl
import struct
from contextlib import suppress
from pathlib import Path

SUPERBLOCK_SIZE = 4096
HEADER = struct.Struct("<8sIIQQ")
CHECKSUM_START = 12
DISK_ID_TAG = 17


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def erase_disk_id(superblock):
    """Leaves a damaged superblock, or one of format versions 1 to 3, unchanged."""
    magic, checksum, version, generation, value_size = HEADER.unpack_from(superblock)
    checked_range = slice(CHECKSUM_START, HEADER.size + value_size)
    if version < 4 or checksum != compute_crc32c(superblock[checked_range]):
        return
    offset, field_size = HEADER.size + 1, 0
    for _ in range(DISK_ID_TAG + 1):
        offset += field_size + 1
        field_size = superblock[offset - 1]
        if field_size >= 0x80:
            field_size = field_size & 0x7F | superblock[offset] << 7
            offset += 1
    superblock[offset:offset + field_size] = bytes(field_size)
    HEADER.pack_into(superblock, 0, magic, compute_crc32c(superblock[checked_range]), version, generation, value_size)


def erase_log_identity(log_path):
    """Does nothing if the log file is absent or in use."""
    with suppress(FileNotFoundError, BlockingIOError), open(log_path, "r+b") as log_file:
        fcntl.flock(log_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        superblocks = bytearray(log_file.read(2 * SUPERBLOCK_SIZE))
        for offset in range(0, len(superblocks), SUPERBLOCK_SIZE):
            erase_disk_id(memoryview(superblocks)[offset:offset + SUPERBLOCK_SIZE])
        log_file.seek(0)
        log_file.write(superblocks)
        Path(f"{log_path}.head").unlink(missing_ok=True)
