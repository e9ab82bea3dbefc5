"""Paused, lost and damaged drives, and object store faults, on arrays of real processes."""

import contextlib
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, wait_until
from slot_file import list_local_strips, overwrite_strip

SETTINGS = {"store.flush_age": "200ms", "store.strip_size": "128KiB", "injection.object_page_size": 10}
VOLUMES = [f"volume-{index}" for index in range(8)]
VOLUME_DATA_SIZE = 8 * MIB
WRITE_SIZE = 16 * KIB


class Dataset:
    """Volumes on both drive groups, and their expected contents."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.write_count = 0
        self._random = random.Random(1)
        self._contents = {volume: bytearray(self._random.randbytes(VOLUME_DATA_SIZE)) for volume in VOLUMES}
        cluster.create_volumes(*VOLUMES)
        for volume, content in self._contents.items():
            cluster.write_volume(volume, bytes(content))
        cluster.wait_until_flushed()
        wait_until_bucket_is_stable(cluster)

    @contextlib.contextmanager
    def run_load(self):
        """Overwrites and checks random ranges in the background."""
        stop = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(self._run_requests, stop)
            try:
                yield
            finally:
                stop.set()
            load.result()

    def wait_for_writes(self, count=200):
        target_count = self.write_count + count
        wait_until(lambda: self.write_count >= target_count, f"{count} more writes are acknowledged")

    def verify(self):
        for volume, content in self._contents.items():
            is_equal = self.cluster.read_volume(volume, VOLUME_DATA_SIZE) == content
            assert is_equal, f"{volume} differs from what was written"

    def verify_without(self, *nodes):
        """Verifies the data from the remaining drives alone, through controllers that have nothing cached."""
        self.cluster.wait_until_flushed()
        self.cluster.stop()
        self.cluster.start().wait_until_healthy()
        self.cluster.kill_nodes(OBJECT_STORE, *nodes)
        self.verify()

    def _run_requests(self, stop):
        with contextlib.ExitStack() as stack:
            handles = {volume: stack.enter_context(self.cluster.open_volume(volume)) for volume in VOLUMES}
            while not stop.wait(0.001):
                volume = self._random.choice(VOLUMES)
                content = self._contents[volume]
                write_offset, read_offset = self._random.sample(range(0, VOLUME_DATA_SIZE, WRITE_SIZE), 2)
                data = self._random.randbytes(WRITE_SIZE)
                handles[volume].pwrite(data, write_offset)
                content[write_offset:write_offset + WRITE_SIZE] = data
                self.write_count += 1
                is_equal = handles[volume].pread(WRITE_SIZE, read_offset) == content[read_offset:][:WRITE_SIZE]
                assert is_equal, f"{volume} returned wrong data at offset {read_offset}"


def get_data_directory(cluster, node):
    return cluster.directory / Path(cluster.get_node(node)["data_directory"])


def list_strips(cluster, drive):
    return list(list_local_strips(cluster, [drive]).values())


def list_objects(cluster, drive):
    return sorted(get_data_directory(cluster, OBJECT_STORE).rglob(f"*+strips+{DRIVES.index(drive):04x}+*"))


def wait_until_bucket_is_stable(cluster):
    """Map merges write and delete strips after the last flush, which would race with a test that damages them."""

    def is_stable():
        objects = [list_objects(cluster, drive) for drive in DRIVES]
        time.sleep(0.5)
        return objects == [list_objects(cluster, drive) for drive in DRIVES]

    wait_until(is_stable, "no strip is written or deleted")


def wait_until_disk_matches_bucket(cluster, drive):
    def is_matching():
        with contextlib.suppress(FileNotFoundError):
            files = {path.name: path.read_bytes() for path in list_strips(cluster, drive)}
            objects = {path.name.replace("+", "-"): path.read_bytes() for path in list_objects(cluster, drive)}
            return files and files == objects

    wait_until(is_matching, f"the files of {drive} equal its objects", interval=0.2)


def flip_bits(strip):
    """Flips one bit in every 4 KiB of a local strip or an object's file."""
    content = bytearray(strip.read_bytes())
    for offset in range(0, len(content), 4 * KIB):
        content[offset] ^= 1
    overwrite_strip(strip, content)


@pytest.fixture
def make_dataset(make_cluster):
    return lambda settings=None: Dataset(make_cluster().start(SETTINGS | (settings or {})))


def test_paused_drive_stalls_nothing_and_catches_up_without_a_listing(make_dataset):
    dataset = make_dataset()
    cluster, drive = dataset.cluster, DRIVES[2]
    cluster.wait_until_healthy()
    listing_count = cluster.sum_metric("vdarray_strip_listings_total", [drive])
    with dataset.run_load():
        for _ in range(3):
            cluster.pause_nodes(drive)
            time.sleep(0.2)
            cluster.resume_nodes(drive)
            dataset.wait_for_writes()
        cluster.pause_nodes(drive)
        dataset.wait_for_writes(1000)
    cluster.wait_until_flushed()
    dataset.verify()
    assert cluster.sum_metric("vdarray_segment_direct_uploads_total", CONTROLLERS) > 0
    assert cluster.sum_metric("vdarray_segment_parity_reads_total", CONTROLLERS) > 0

    cluster.resume_nodes(drive)
    wait_until_disk_matches_bucket(cluster, drive)
    assert cluster.sum_metric("vdarray_strip_listings_total", [drive]) == listing_count
    dataset.verify_without(DRIVES[0], DRIVES[1])


def test_refill_resumes_after_a_restart_and_survives_a_second_failure(make_dataset):
    dataset = make_dataset({"drive.refill_max_rate": "1MiB"})
    cluster, first_drive, second_drive = dataset.cluster, DRIVES[0], DRIVES[1]

    def has_time_estimate(status):
        return status["drives"][0]["refill_remaining_seconds"] and status["health"] == "degraded"

    with dataset.run_load():
        cluster.kill_nodes(first_drive)
        cluster.start_node(first_drive, wipe=True)
        cluster.wait_for_status(has_time_estimate, "status shows the refill's remaining time")
        cluster.kill_nodes(second_drive)
        dataset.wait_for_writes()
        cluster.kill_nodes(first_drive)
        old_strips = list_local_strips(cluster, [first_drive])
        cluster.start_node(first_drive)
        dataset.wait_for_writes()
    dataset.verify()
    cluster.start_node(second_drive, wipe=True)
    cluster.wait_until_healthy()
    for drive in (first_drive, second_drive):
        wait_until_disk_matches_bucket(cluster, drive)
    kept_strips = [strip for strip in list_strips(cluster, first_drive) if strip.name in old_strips]
    assert kept_strips and all(strip == old_strips[strip.name] for strip in kept_strips)
    dataset.verify_without(DRIVES[2], DRIVES[3])


def test_directory_that_is_removed_under_a_running_drive_is_refilled(make_dataset):
    dataset = make_dataset()
    cluster, drive = dataset.cluster, DRIVES[9]
    shutil.rmtree(get_data_directory(cluster, drive))
    wait_until_disk_matches_bucket(cluster, drive)
    dataset.verify_without(DRIVES[7], DRIVES[8])


def test_reads_never_return_flipped_bits_and_trigger_repair(make_dataset):
    dataset = make_dataset()
    cluster = dataset.cluster
    for drive in DRIVES[:3]:
        for path in list_strips(cluster, drive):
            flip_bits(path)
    dataset.verify()
    cluster.wait_for_status(
        lambda status: all(drive["repaired_strip_count"] > 0 for drive in status["drives"][:3]), "repairs are counted"
    )
    assert cluster.sum_metric("vdarray_segment_invalid_reads_total", CONTROLLERS) > 0


def test_scrub_repairs_files_and_objects_that_nobody_reads(make_dataset):
    dataset = make_dataset({"drive.scrub_interval": "2s"})
    cluster, drive = dataset.cluster, DRIVES[4]
    # Without controllers, no strip is read or deleted.
    cluster.kill_nodes(*CONTROLLERS)
    wait_until_disk_matches_bucket(cluster, drive)
    cluster.pause_nodes(drive)
    files, objects = list_strips(cluster, drive), list_objects(cluster, drive)
    for path in files[0::3] + files[1::3] + objects[1::3] + objects[2::3]:
        flip_bits(path)
    cluster.resume_nodes(drive)

    def count_repairs():
        metrics = cluster.get_metrics(drive)
        return [metrics[f'vdarray_strip_repairs_total{{copy="{copy}"}}'] for copy in ("local", "object")]

    expected_counts = [len(files[0::3] + files[1::3]), len(objects[1::3] + objects[2::3])]
    wait_until(lambda: count_repairs() == expected_counts, f"scrub has made {expected_counts} repairs")
    wait_until_disk_matches_bucket(cluster, drive)
    cluster.start()
    dataset.verify_without(DRIVES[0], DRIVES[1])


@pytest.mark.parametrize("segment_width, lost_indexes", [(7, [5, 6, 12, 13]), (14, [5, 13])], ids=["narrow", "wide"])
def test_object_store_outage_delays_only_flush(make_dataset, segment_width, lost_indexes):
    dataset = make_dataset({"store.segment_width": segment_width})
    cluster = dataset.cluster

    def has_lag_and_estimate(status):
        return status["object_store"]["lag_seconds"] > 2 and status["object_store"]["seconds_until_stall"] is not None

    with dataset.run_load():
        cluster.kill_nodes(OBJECT_STORE)
        cluster.wait_for_status(has_lag_and_estimate, "status shows the lag and the time until writes stall")
        dataset.wait_for_writes()
    dataset.verify()
    cluster.start_node(OBJECT_STORE)
    cluster.wait_until_flushed()
    cluster.wait_until_healthy()
    dataset.verify_without(*(DRIVES[index] for index in lost_indexes))


def test_unreliable_object_store_costs_only_time(make_dataset):
    faults = {"error": 0.05, "timeout": 0.01, "lost_reply": 0.02, "truncation": 0.05, "listing_error": 0.2}
    settings = {f"injection.object_{fault}_probability": probability for fault, probability in faults.items()}
    dataset = make_dataset(settings | {"object_store.request_timeout": "500ms"})
    cluster, drive = dataset.cluster, DRIVES[3]
    with dataset.run_load():
        cluster.kill_nodes(drive)
        cluster.start_node(drive, wipe=True)
        dataset.wait_for_writes(1000)
    cluster.wait_until_flushed()
    wait_until_disk_matches_bucket(cluster, drive)
    assert cluster.sum_metric("vdarray_object_store_errors_total", DRIVES) > 0
    dataset.verify_without(DRIVES[0], DRIVES[1])
