"""No read returns part of a write of up to 64 KiB, whatever the sizes and the alignment."""

import concurrent.futures
import contextlib
import itertools
import threading

import pytest

from harness import KIB, MIB
from nvme_host import create_association

BOUNDARY_INTERVAL = 128 * KIB
# The bytes of each write that lie before and after its boundary.
WRITE_EXTENTS = [(4 * KIB, 4 * KIB), (512, 64 * KIB - 512), (64 * KIB - 512, 512), (512, 512)]


def list_write_ranges(read_offset, read_size):
    """Returns (offset, length) of up to 8 writes that each cross one boundary within the read."""
    boundaries = range(BOUNDARY_INTERVAL, read_offset + read_size - 64 * KIB + 1, BOUNDARY_INTERVAL)
    selected = boundaries[::len(boundaries) // 8 + 1]
    extents = itertools.cycle(WRITE_EXTENTS)
    return [(boundary - before, before + after) for boundary, (before, after) in zip(selected, extents)]


def rewrite_ranges(handle, ranges, stop_event):
    """Fills each range with one byte value at a time. Zeros are written with WRITE_ZEROES."""
    for value in itertools.cycle([1, 0, 2, 3, 0, 4, 5]):
        if stop_event.is_set():
            return
        cookies = [
            handle.aio_pwrite(bytearray([value]) * length, offset) if value else handle.aio_zero(length, offset)
            for offset, length in ranges
        ]
        for cookie in cookies:
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)


@pytest.mark.parametrize("controller", [0, 1])
@pytest.mark.parametrize(
    "protocol, read_offset, read_size", [("nvme", 0, MIB), ("nvme", 512, MIB), ("nbd", 0, MIB), ("nbd", 512, 32 * MIB)]
)
def test_large_reads_see_whole_writes(shared_cluster, protocol, read_offset, read_size, controller):
    name = f"{protocol}-{read_offset}-{controller}"
    volume_id = shared_cluster.create_volumes(name, group="one-owner")[0]["id"]
    ranges = list_write_ranges(read_offset, read_size)
    stop_event = threading.Event()
    with contextlib.ExitStack() as stack:
        write_handle = stack.enter_context(shared_cluster.open_volume(name))
        read_handle = stack.enter_context(shared_cluster.open_volume(name, controller))
        association = stack.enter_context(create_association(shared_cluster, controller))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        stack.callback(stop_event.set)
        writer = executor.submit(rewrite_ranges, write_handle, ranges, stop_event)
        last_values = {}
        change_count = 0
        while change_count < 6400 * MIB // read_size:
            assert not writer.done(), writer.exception()
            if protocol == "nvme":
                data = association.read_data(volume_id, read_size, read_offset)
            else:
                data = read_handle.pread(read_size, read_offset)
            for offset, length in ranges:
                written = data[offset - read_offset:offset - read_offset + length]
                is_whole = written.count(written[0]) == length
                assert is_whole, f"the write at {offset}+{length} is torn: it has the values {set(written)}"
                change_count += last_values.get(offset) != written[0]
                last_values[offset] = written[0]
