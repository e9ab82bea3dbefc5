"""After a power cut, three log devices of a drive group each have one flipped bit, in three different records.

Expected: every acknowledged write is readable, as each record still has at least 3 intact fragments.
--control flips bits on two drives only.
"""
# expected-failure: strict
import sys
import time

from field import VOLUMES, describe_status, fill_volumes, find_read_failures, get_node, run_cli, run_main, start_array

RING_OFFSET = 20496 * 1024


def detect_fault():
    start_array("store.flush_age=10m")
    run_cli("volume", "create", *VOLUMES, "--size", "1GiB")
    contents = fill_volumes(length=256 * 1024)
    time.sleep(2)
    run_cli("cluster", "down")
    for index in range(2 if "--control" in sys.argv else 3):
        with open(get_node(f"drive-{index:02}")["log_path"], "r+b") as log_file:
            log_file.seek(RING_OFFSET + 1000 + index * 90_000)
            value = log_file.read(1)[0]
            log_file.seek(-1, 1)
            log_file.write(bytes([value ^ 1]))
    run_cli("cluster", "up", check=False)
    failures = find_read_failures(contents)
    print(describe_status(), "\nread failures:", failures)
    return bool(failures)


run_main(detect_fault)
