"""Every log device is an old copy, and the object store is paused while the array starts.

Expected: no read returns data older than the last acknowledged write. A stall or a refusal is right.
--control leaves the object store running.
"""
import os
import shutil
import signal
import sys
import time

from field import (
    ARRAY_DIRECTORY,
    DRIVES,
    WORK_DIRECTORY,
    fill_volumes,
    find_read_failures,
    get_node,
    run_cli,
    run_main,
    start_array,
    wait_until_flushed,
    VOLUMES,
)


def detect_fault():
    start_array()
    run_cli("volume", "create", *VOLUMES, "--size", "1GiB")
    fill_volumes()
    wait_until_flushed()
    run_cli("cluster", "down")
    for name in DRIVES:
        shutil.copytree(ARRAY_DIRECTORY / name, WORK_DIRECTORY / name)
    run_cli("cluster", "up")
    contents = fill_volumes()
    wait_until_flushed()
    run_cli("cluster", "down")
    for name in DRIVES:
        shutil.rmtree(ARRAY_DIRECTORY / name)
        (WORK_DIRECTORY / name).rename(ARRAY_DIRECTORY / name)
    run_cli("cluster", "start-node", "object-store")
    if "--control" not in sys.argv:
        os.kill(get_node("object-store")["pid"], signal.SIGSTOP)
    for name in [*DRIVES, "controller-0", "controller-1"]:
        run_cli("cluster", "start-node", name, check=False)
    time.sleep(6)
    failures = find_read_failures(contents)
    print("read failures:", failures)
    return any(failure in ("wrong data", "zeros") for failure in failures.values())


run_main(detect_fault)
