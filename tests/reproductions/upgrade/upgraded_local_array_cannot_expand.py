"""`cluster up --drive-count 14` must start further drives for a local array of 7 that 0.1.0 created.

VDARRAY_PREVIOUS names the program of 0.1.0.
--control: the current release creates the array.
"""
from upgrade_support import Array, BINARY, IS_CONTROL, PREVIOUS_BINARY, run_main


def detect_bug():
    array = Array(BINARY if IS_CONTROL else PREVIOUS_BINARY)
    array.start_cluster("log.device_size=32MiB", drive_count=7)
    array.stop_cluster()
    array.binary = BINARY
    array.start_cluster()
    result = array.start_cluster(drive_count=14, check=False)
    print(f"exit status {result.returncode}: {result.stderr}")
    return result.returncode != 0


run_main(detect_bug)
