"""A short run of `make check-promises`."""

import sys

from harness import BINARY, CONTROLLERS, DRIVES, OBJECT_STORE, REPOSITORY, run_command


def test_promises_hold_under_random_faults(make_cluster):
    cluster = make_cluster()  # Stops the nodes and reports their logs, however the run ends.
    cluster.directory = cluster.scratch_directory / "run/array"
    cluster.allow_exit(*CONTROLLERS, *DRIVES, OBJECT_STORE)  # The script detects the exits that it did not cause.
    # `timeout` signals the whole process group, which has the workload's processes.
    result = run_command("timeout", "--signal=INT", "--kill-after=30", 520,
                         sys.executable, REPOSITORY / "tests/promises/run_random_faults.py", "--binary", BINARY,
                         "--output-directory", cluster.directory.parent, "--base-port", cluster.base_port,
                         "--scenario-count=4", "--rate=600", "--seed=1", timeout=None)
    assert "writes sent to a deposed controller" in result.stdout
    assert "'cut'" in result.stdout, "the run took no snapshot"
    assert "snapshots read from the restored hold" in result.stdout
