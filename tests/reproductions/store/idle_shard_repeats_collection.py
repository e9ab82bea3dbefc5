"""An idle shard with little live data repeats a collection pass without progress for ever.

Trigger: one 4 KiB write to each of 8 volumes, and then no client request and no fault.
Expected: the array stops writing segments once the writes are flushed and collected.
--control writes 1 MiB, so that the padding of a segment is small in comparison.
"""
import sys
import time

import store_support
import field

SETTLING_SECONDS = 12
OBSERVATION_SECONDS = 26


def get_counts():
    metrics = ["store_collection_passes_total", "store_segments_total"]
    return [field.sum_metric(metric, store_support.CONTROLLERS) for metric in metrics]


def detect_fault():
    field.start_array()
    for volume in field.VOLUMES:
        field.run_cli("volume", "create", volume, "--size", "1GiB")
    field.fill_volumes(length=field.MIB if "--control" in sys.argv else store_support.BLOCK_SIZE)
    time.sleep(SETTLING_SECONDS)
    initial_counts = get_counts()
    time.sleep(OBSERVATION_SECONDS)
    pass_count, segment_count = (final - initial for final, initial in zip(get_counts(), initial_counts))
    print(f"in {OBSERVATION_SECONDS} s without requests: pass_count={pass_count} segment_count={segment_count}")
    return pass_count >= len(field.VOLUMES)


field.run_main(detect_fault)
