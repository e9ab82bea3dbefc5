#!/usr/bin/python3
"""Holds the memory of an array in tmpfs files between runs, so that the next array starts sooner.

A VM that reports free pages to its host loses them within seconds, and gets them back at about 1 GB/s. Pages that are
freed only as the array allocates never reach the host (journal/benchmark-set-up.md).
"""

import argparse
import contextlib
import os
import shutil
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STEP_BYTES = 16 * 2**20
SLACK_BYTES = 256 * 2**20  # The host can take this much in each of its scans.
MIN_AVAILABLE_BYTES = 24 * 2**30  # For the growth of a running array.
MIN_HUGE_PAGE_FILE_BYTES = 64 * 2**20  # Log devices and local disks are this large, and are in huge pages.
THREAD_COUNT = 8
POLL_SECONDS = 0.002


def read_memory_bytes(name: str) -> int:
    """`name` is a field of /proc/meminfo."""
    return int(Path("/proc/meminfo").read_text().partition(f"\n{name}:")[2].split()[0]) * 1024


def read_huge_page_bytes() -> int:
    return read_memory_bytes("ShmemHugePages") + read_memory_bytes("AnonHugePages")


def list_files(directory: Path) -> list[str]:
    return [os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names]


def remove_directory(directory: Path) -> None:
    """One thread frees only about 2 GB of tmpfs per second."""
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(shutil.rmtree, filter(Path.is_dir, directory.iterdir())))
    shutil.rmtree(directory)


@contextlib.contextmanager
def repeat_in_threads(is_needed: Callable[[], bool], run_step: Callable[[], int]) -> Iterator[None]:
    """Calls `run_step` whenever `is_needed`, until it returns 0 or is no longer needed after the context's body."""
    is_finished = threading.Event()

    def repeat_step() -> None:
        while True:
            if is_needed():
                if not run_step():
                    return
            elif is_finished.is_set():
                return
            else:
                time.sleep(POLL_SECONDS)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [executor.submit(repeat_step) for _ in range(THREAD_COUNT)]
        try:
            yield
        finally:
            is_finished.set()
    for future in futures:
        future.result()


class MemoryReserve:
    """One process at a time may use the reserve of a parent directory."""

    def __init__(self, parent_directory: Path) -> None:
        self.directory = parent_directory / "vdarray-memory-reserve"
        self._files_directory = self.directory / "files"
        self._size_path = self.directory / "size"
        self._small_page_paths: list[str] = []
        self._huge_page_paths: list[str] = []
        self._target_huge_page_bytes = 0
        self._zeros = bytes(STEP_BYTES)

    def _prepare_release(self) -> int:
        """Returns the size of the reserve in bytes."""
        sizes = {path: os.path.getsize(path) for path in list_files(self._files_directory)}
        self._small_page_paths = [path for path, size in sizes.items() if size < MIN_HUGE_PAGE_FILE_BYTES]
        self._huge_page_paths = [path for path, size in sizes.items() if size >= MIN_HUGE_PAGE_FILE_BYTES]
        self._target_huge_page_bytes = read_huge_page_bytes() - SLACK_BYTES // 2
        return sum(sizes.values())

    def _release_step(self) -> int:
        """Frees the kind of page that is being allocated, as small pages are scattered. Returns the number of bytes."""
        needs_huge_pages = read_huge_page_bytes() > self._target_huge_page_bytes or not self._small_page_paths
        paths = self._huge_page_paths if needs_huge_pages and self._huge_page_paths else self._small_page_paths
        released_bytes = 0
        with contextlib.suppress(IndexError):
            while released_bytes < STEP_BYTES:
                size = os.path.getsize(path := paths.pop())
                released_bytes += min(size, STEP_BYTES)
                if size <= STEP_BYTES:
                    os.unlink(path)
                else:
                    os.truncate(path, size - STEP_BYTES)
                    paths.append(path)
        return released_bytes

    def _allocate_step(self) -> int:
        return (self._files_directory / uuid.uuid4().hex).write_bytes(self._zeros)

    def _restore_size(self, can_allocate: bool) -> None:
        missing_bytes = int(self._size_path.read_text()) - self._prepare_release()
        missing_bytes = min(missing_bytes, read_memory_bytes("MemAvailable") - MIN_AVAILABLE_BYTES)
        if missing_bytes < 0 or can_allocate:
            run_step = self._release_step if missing_bytes < 0 else self._allocate_step
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                list(executor.map(lambda _: run_step(), range(abs(missing_bytes) // STEP_BYTES)))

    def set_size(self, size: int) -> None:
        self._files_directory.mkdir(parents=True, exist_ok=True)
        self._size_path.write_text(str(size))
        self._restore_size(can_allocate=True)
        if size == 0:
            shutil.rmtree(self.directory)

    @contextlib.contextmanager
    def supply_memory(self) -> Iterator[None]:
        """Frees as much memory as the machine allocates during the context."""
        self._prepare_release()
        target_bytes = read_memory_bytes("MemFree") + SLACK_BYTES
        target_bytes += max(0, MIN_AVAILABLE_BYTES - read_memory_bytes("MemAvailable"))
        with repeat_in_threads(lambda: read_memory_bytes("MemFree") < target_bytes, self._release_step):
            yield

    @contextlib.contextmanager
    def reclaim_memory(self, array_directory: Path) -> Iterator[None]:
        """Takes the memory that an array's processes free as they exit during the context, and then its files."""
        target_bytes = read_memory_bytes("MemFree")
        with repeat_in_threads(lambda: read_memory_bytes("MemFree") > target_bytes, self._allocate_step):
            yield
        array_directory.rename(self._files_directory / array_directory.name)
        self._restore_size(can_allocate=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size_gib", type=int, metavar="GIB", help="83 suits the reference array; 0 removes the reserve")
    parser.add_argument("--parent-directory", type=Path, default=Path("/dev/shm"), help="as for run.py")
    arguments = parser.parse_args()
    MemoryReserve(arguments.parent_directory).set_size(arguments.size_gib * 2**30)


if __name__ == "__main__":
    main()
