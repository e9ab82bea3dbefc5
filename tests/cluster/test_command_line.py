"""Mistakes on the command line, and output that cannot be written."""

import os
import signal
import subprocess

import pytest

from harness import BINARY, REPOSITORY, run_vdarray


def run_with_output(arguments, output):
    return subprocess.run([BINARY, *arguments], stdout=output, stderr=subprocess.PIPE, text=True, timeout=60)


@pytest.fixture(params=["within the stdio buffer", "beyond the stdio buffer"])
def printing_arguments(request):
    if request.param.startswith("within"):
        return ["config", "check", "--config", REPOSITORY / "packaging/vdarray.example.toml"]
    return ["config", "keys"]


def test_a_full_output_device_is_an_error(printing_arguments):
    with open("/dev/full", "w") as output:
        result = run_with_output(printing_arguments, output)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_a_closed_pipe_ends_the_command_silently(printing_arguments):
    read_end, write_end = os.pipe()
    os.close(read_end)
    with os.fdopen(write_end, "w") as output:
        result = run_with_output(printing_arguments, output)
    assert (result.returncode, result.stderr) == (128 + signal.SIGPIPE, "")


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["status", "--directory", ""], "--directory: the value is empty"),
        (["status", "--config", ""], "--config: the value is empty"),
        (["drive", "--config", "other.toml", "can-stop", "drive-00"], "after `drive can-stop`"),
    ],
)
def test_a_mistaken_selection_does_not_fall_back_on_the_default_array(arguments, expected_text):
    result = run_vdarray(*arguments, check=False)
    assert result.returncode > 0 and expected_text in result.stderr
