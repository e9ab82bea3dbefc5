"""Outages in which the bucket loses objects of the durable checkpoint after collection has replaced its block map."""

import os
import shutil
import time

import pytest

from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, wait_until
from recovery import list_objects

HALF_SIZE = 4 * MIB
FAULTY_DRIVES = DRIVES[5:8]  # More than the parity, but each drive group keeps the 5 members that a takeover needs.


@pytest.fixture
def cluster(make_cluster):
    return make_cluster().start({"store.flush_age": "200ms", "log.device_size": "128MiB", "store.segment_width": 14})


def count_collection_passes(cluster):
    return cluster.sum_metric("vdarray_store_collection_passes_total", CONTROLLERS)


def lose_objects_in_outage(cluster, key_prefix):
    """Leaves the object store stopped. Returns the volume's data, whose second half is older than the outage."""
    cluster.create_volumes("ledger")
    data = bytearray(os.urandom(2 * HALF_SIZE))
    for offset in (HALF_SIZE, 0):  # In separate segments.
        cluster.write_volume("ledger", bytes(data[offset:offset + HALF_SIZE]), offset)
        strips_prefix = cluster.wait_until_flushed()["array_id"] + "/strips/"
    cluster.kill_nodes(OBJECT_STORE)
    for _ in range(2):  # The first pass can predate the outage.
        pass_count = count_collection_passes(cluster)
        data[:HALF_SIZE] = os.urandom(HALF_SIZE)
        cluster.write_volume("ledger", bytes(data[:HALF_SIZE]))
        wait_until(lambda: count_collection_passes(cluster) > pass_count, "collection has run during the outage")
    for path in list_objects(cluster, strips_prefix + key_prefix):
        path.unlink()
    return bytes(data)


def has_returned(cluster):
    return any("returning to the durable checkpoint" in cluster.read_log(name) for name in CONTROLLERS)


def test_silent_drives_do_not_discard_the_only_readable_checkpoint(cluster):
    data = lose_objects_in_outage(cluster, "")
    cluster.pause_nodes(*FAULTY_DRIVES)
    cluster.start_node(OBJECT_STORE)
    time.sleep(5)  # Over twice the timeout after which silent drives cause a return.
    cluster.resume_nodes(*FAULTY_DRIVES)
    assert cluster.read_volume("ledger", len(data)) == data
    cluster.wait_until_healthy()
    assert not has_returned(cluster)


def test_wiped_disks_cause_a_return_although_the_bucket_lacks_the_objects_of_one_drive(cluster):
    data = lose_objects_in_outage(cluster, "0000/")
    directories = [cluster.get_node(name)["data_directory"] for name in FAULTY_DRIVES]
    cluster.kill_nodes(*FAULTY_DRIVES)
    for directory in directories:
        shutil.rmtree(directory)
    cluster.start()
    assert cluster.read_volume("ledger", len(data)) == data
    assert has_returned(cluster)
