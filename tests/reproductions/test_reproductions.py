"""Runs each reproduction script as one test. docs/development.md describes the scripts and their marks."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import BINARY, REPOSITORY, needs_network_namespace, reserve_port_block

SCRIPT_DIRECTORY = Path(__file__).parent
PREVIOUS_BINARY = Path(os.environ.get("VDARRAY_PREVIOUS", REPOSITORY / "build/vdarray-0.1.0/build/release/vdarray"))
CPUS_PER_SCRIPT = 4
TIMEOUT_SECONDS = 420


class BugReproducedError(Exception):
    pass


def read_mark(source, name):
    match = re.search(rf"^# {name}: (.+)$", source, re.MULTILINE)
    return match[1] if match else ""


def list_cases():
    for path in sorted(set(SCRIPT_DIRECTORY.glob("*/*.py")) - set(SCRIPT_DIRECTORY.glob("*/*_support.py"))):
        source = path.read_text()
        marks = []
        if strictness := read_mark(source, "expected-failure"):
            marks.append(pytest.mark.xfail(reason="open bug", raises=BugReproducedError, strict=strictness == "strict"))
        if "PREVIOUS_BINARY" in source and not (REPOSITORY / ".git").exists():
            marks.append(pytest.mark.skip(reason="release 0.1.0 is built from the Git history"))
        for options in [[], *([option] for option in read_mark(source, "variants").split())]:
            yield pytest.param(path, options, id="".join([f"{path.parent.name}/{path.stem}", *options]), marks=marks)


def select_worker_cpus():
    """Returns the CPUs of this pytest worker, so that one script's load does not delay another script."""
    cpus = sorted(os.sched_getaffinity(0))
    first_index = CPUS_PER_SCRIPT * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ",".join(str(cpus[(first_index + offset) % len(cpus)]) for offset in range(CPUS_PER_SCRIPT))


@needs_network_namespace
@pytest.mark.parametrize("script_path, options", list(list_cases()))
def test_bug_is_absent(script_path, options):
    base_port, port_reservation = reserve_port_block(5)
    environment = os.environ | {
        "PYTHONPATH": str(SCRIPT_DIRECTORY),
        "VDARRAY": str(BINARY),
        "VDARRAY_PREVIOUS": str(PREVIOUS_BINARY),
        "VDARRAY_BASE_PORT": str(base_port),
    }
    # SIGINT lets the script stop its nodes.
    command = ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_SECONDS)]
    command += ["taskset", "--cpu-list", select_worker_cpus(), sys.executable, "-u", script_path, *options]
    with port_reservation, tempfile.TemporaryFile("w+", errors="replace") as log_file:
        result = subprocess.run(command, cwd=REPOSITORY, env=environment, stdout=log_file, stderr=log_file)
        log_file.seek(0)
        output = log_file.read()[-6000:]
    if result.returncode == 77:  # The kernel lacks a feature that the script needs.
        pytest.skip(output)
    if result.returncode == 1 and "FAIL" in output.splitlines():  # An uncaught exception also exits with 1.
        raise BugReproducedError(output)
    assert result.returncode == 0, f"set-up error or timeout:\n{output}"
