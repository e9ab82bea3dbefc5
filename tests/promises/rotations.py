"""Rotates the key or the array secret of a FaultyArray as the manual describes, and repeats a command that fails."""

import secrets
import time

from faulty_array import CommandError
from records import get_time

ALREADY_APPLIED_STATUS = 3
ROTATION_TIMEOUT = 180
RETRY_INTERVAL = 0.2


def replace_file(path, text):
    temporary_path = path.with_suffix(".new")
    temporary_path.touch(mode=0o600)
    temporary_path.write_text(text)
    temporary_path.replace(path)


def repeat_command(array, *arguments):
    """Repeats a command until it succeeds, or its exit status shows that an earlier attempt did."""
    end_time = get_time() + ROTATION_TIMEOUT
    while True:
        try:
            return array.run_cli(*arguments)
        except CommandError as error:
            if error.exit_status == ALREADY_APPLIED_STATUS:
                return
            if get_time() > end_time:
                raise
        time.sleep(RETRY_INTERVAL)


def rotate_key(array):
    """Ends by removing the old key, so that every later start of a controller depends on the rotation."""
    path, new_line = array.directory / "encryption.key", secrets.token_hex(32) + "\n"
    replace_file(path, path.read_text() + new_line)
    repeat_command(array, "array", "rotate-key")
    replace_file(path, new_line)


def rotate_secret(array):
    replace_file(array.directory / "array.secret", secrets.token_hex(32) + "\n")
    repeat_command(array, "array", "rotate-secret")
