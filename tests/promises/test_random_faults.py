"""A short run of `make check-promises`."""

import shutil
import sys
from pathlib import Path

from harness import BINARY, create_scratch_directory, reserve_port_block, run_command


def test_promises_hold_under_random_faults():
    base_port, reservation = reserve_port_block()
    scratch_directory = create_scratch_directory()
    with reservation:
        result = run_command(sys.executable, Path(__file__).with_name("run_random_faults.py"), "--binary", BINARY,
                             "--output-directory", scratch_directory / "run", "--base-port", base_port,
                             "--duration=30", "--rate=600", "--seed=1", timeout=600)
    shutil.rmtree(scratch_directory)
    assert "writes sent to a deposed controller" in result.stdout
    assert "'cut'" in result.stdout, "the run took no snapshot"
    assert "snapshots read from the restored hold" in result.stdout
