"""Helper functions for the storage engine scripts."""
import contextlib
import errno
import os

import field
import nbd
from common import CONTROLLERS, wait_until  # noqa: F401

BLOCK_SIZE = 4096


def discard_ranges(handle, ranges, queue_depth=256, timeout=120):
    """Sends one NBD_CMD_TRIM for each (offset, length) of `ranges`, and waits for every reply."""
    error_numbers = []

    def record_reply(error):
        if error.value:
            error_numbers.append(error.value)
        return 1

    for offset, length in ranges:
        handle.aio_trim(length, offset, completion=record_reply)
        if handle.aio_in_flight() >= queue_depth:
            field.poll_until(handle, lambda: handle.aio_in_flight() < queue_depth // 2, timeout)
    field.poll_until(handle, lambda: handle.aio_in_flight() == 0, timeout)
    assert not error_numbers, f"{len(error_numbers)} discards failed, the first with errno={error_numbers[0]}"


def wait_until_healthy(timeout=60):
    assert wait_until(lambda: field.get_status()["health"] == "healthy", timeout), field.describe_status()


def send_signal(node_names, signal_number):
    for name in node_names:
        os.kill(field.get_node(name)["pid"], signal_number)


def list_strip_objects(drive_index):
    return sorted(field.BUCKET_DIRECTORY.glob(f"*+strips+{drive_index:04x}+*"))


def is_bucket_reclaimed(max_size, timeout=60):
    """Returns True once the strips in the bucket total at most `max_size` bytes."""
    def get_total_size():
        total_size = 0
        for path in field.BUCKET_DIRECTORY.glob("*+strips+*"):
            with contextlib.suppress(FileNotFoundError):
                total_size += path.stat().st_size
        return total_size

    return wait_until(lambda: get_total_size() <= max_size, timeout)


def try_write(handle, data, offset):
    """Returns False if the write fails with ENOSPC."""
    try:
        field.write_data(handle, data, offset, timeout=60)
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC, error
        return False
    return True
