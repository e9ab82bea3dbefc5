"""Runs in the guest: direct writes and verified reads on each block device in argv.

Each line `report` on stdin is answered, once every thread has made progress, with the longest time in seconds that a
request took since the last report. Any other input stops the threads and verifies all data. An I/O error or wrong data
ends the process with status 1.
"""

import mmap
import os
import random
import sys
import threading
import time
import traceback

THREADS_PER_DEVICE = 3
REGION_SIZE = 256 * 1024
# On both sides of the in-capsule limit and of the atomic write unit.
REQUEST_SIZES = [512, 4096, 4096, 16384, 20480, 131072]
REQUEST_INTERVAL_SECONDS = 0.01


class RegionWorker(threading.Thread):
    """The only user of one region of a device."""

    def __init__(self, path, region_index, stop_event):
        super().__init__()
        self.progress_event = threading.Event()
        self.longest_latency = 0
        self._stop_event = stop_event
        self._descriptor = os.open(path, os.O_RDWR | os.O_DIRECT)
        self._start = region_index * REGION_SIZE
        self._random = random.Random(f"{path} {region_index}")
        self._expected = bytearray(REGION_SIZE)
        self._aligned_buffer = memoryview(mmap.mmap(-1, REGION_SIZE))

    def run(self):
        while not self._stop_event.wait(REQUEST_INTERVAL_SECONDS):
            self._write_range(*self._choose_range())
            self._verify_range(*self._choose_range())
            self.progress_event.set()
        self._verify_range(0, REGION_SIZE)

    def _choose_range(self):
        size = self._random.choice(REQUEST_SIZES)
        return self._random.randrange(0, REGION_SIZE - size + 1, 512), size

    def _write_range(self, offset, size):
        self._aligned_buffer[:size] = self._expected[offset:offset + size] = self._random.randbytes(size)
        self._transfer_range(os.pwritev, offset, size)

    def _verify_range(self, offset, size):
        self._transfer_range(os.preadv, offset, size)
        is_correct = self._aligned_buffer[:size].tobytes() == self._expected[offset:offset + size]
        assert is_correct, f"wrong data in {size} bytes at offset {self._start + offset}"

    def _transfer_range(self, function, offset, size):
        start_time = time.monotonic()
        assert function(self._descriptor, [self._aligned_buffer[:size]], self._start + offset) == size
        self.longest_latency = max(self.longest_latency, time.monotonic() - start_time)


def exit_on_thread_error(arguments):
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def main():
    threading.excepthook = exit_on_thread_error
    stop_event = threading.Event()
    workers = [RegionWorker(path, index, stop_event) for path in sys.argv[1:] for index in range(THREADS_PER_DEVICE)]
    for worker in workers:
        worker.start()
    while sys.stdin.readline() == "report\n":
        longest_latency = 0
        for worker in workers:
            worker.progress_event.clear()
            worker.progress_event.wait()
            longest_latency = max(longest_latency, worker.longest_latency)
            worker.longest_latency = 0
        print(longest_latency, flush=True)
    stop_event.set()


if __name__ == "__main__":
    main()
