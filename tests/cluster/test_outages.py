"""Bucket outages that outlast the write buffers."""

import os
import shutil

import pytest

from checked_load import run_checked_load, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, wait_until

SMALL_BUFFER_SETTINGS = {"controller.write_buffer_size": "4MiB", "log.device_size": "128MiB"}


def sum_controller_field(status, name):
    return sum(controller[name] for controller in status["controllers"])


def wait_for_local_checkpoint(cluster, size):
    cluster.wait_for_status(
        lambda status: sum_controller_field(status, "unuploaded_bytes") >= size, f"{size} bytes await their upload"
    )


@pytest.mark.parametrize("segment_width", [7, 14])
def test_outage_with_a_takeover_and_two_failed_drives_serves_every_block(make_cluster, segment_width):
    cluster = make_cluster().start(
        {"controller.write_buffer_size": "16MiB", "log.device_size": "128MiB", "store.segment_width": segment_width}
    )
    cluster.create_volumes("ledger")
    data = os.urandom(72 * MIB)
    with run_checked_load(cluster) as load:
        cluster.pause_nodes(OBJECT_STORE)
        for offset in range(0, len(data), 8 * MIB):
            cluster.write_volume("ledger", data[offset:offset + 8 * MIB], offset)
        wait_for_local_checkpoint(cluster, 64 * MIB)
        cluster.kill_nodes(CONTROLLERS[0], *DRIVES[:2])
        wait_until_sole_owner(cluster, CONTROLLERS[1])
        load.wait_for_service()
        assert cluster.read_volume("ledger", len(data), controller=1) == data
        assert "returning to the durable checkpoint" not in cluster.read_log(CONTROLLERS[1])
        cluster.resume_nodes(OBJECT_STORE)
        cluster.wait_for_status(lambda status: sum_controller_field(status, "unuploaded_bytes") == 0, "the upload ends")


@pytest.mark.parametrize("segment_width", [7, 14])
def test_power_cut_that_wipes_every_local_disk_in_an_outage_loses_nothing(make_cluster, segment_width):
    settings = {"store.flush_age": "200ms", "store.segment_width": segment_width}
    cluster = make_cluster().start(SMALL_BUFFER_SETTINGS | settings)
    cluster.create_volumes("ledger")
    data = bytearray(os.urandom(32 * MIB))
    cluster.write_volume("ledger", bytes(data))
    cluster.wait_until_flushed()
    cluster.pause_nodes(OBJECT_STORE)
    for _ in range(2):
        data[8 * MIB:24 * MIB] = os.urandom(16 * MIB)
        cluster.write_volume("ledger", bytes(data[8 * MIB:24 * MIB]), 8 * MIB)
    wait_for_local_checkpoint(cluster, 32 * MIB)
    directories = [cluster.get_node(name)["data_directory"] for name in DRIVES]
    cluster.kill_nodes(*CONTROLLERS, *DRIVES, OBJECT_STORE)
    for directory in directories:
        shutil.rmtree(directory)
    cluster.start().wait_until_healthy()
    assert cluster.read_volume("ledger", len(data)) == data
    assert any("returning to the durable checkpoint" in cluster.read_log(name) for name in CONTROLLERS)


def test_evicted_writes_survive_the_loss_of_a_controller_and_two_drives(make_cluster):
    cluster = make_cluster().start(SMALL_BUFFER_SETTINGS | {"injection.upload_wait_controller_mask": 3})
    with run_checked_load(cluster) as load:
        cluster.pause_nodes(OBJECT_STORE)
        wait_until(lambda: cluster.sum_metric("vdarray_store_evicted_bytes_total", CONTROLLERS) > 4 * MIB, "eviction")
        load.wait_for_service()
        cluster.kill_nodes(CONTROLLERS[0], *DRIVES[:2])
        wait_until_sole_owner(cluster, CONTROLLERS[1])
        load.wait_for_service()
        cluster.resume_nodes(OBJECT_STORE)
        cluster.wait_for_status(lambda status: status["controllers"][1]["unflushed_bytes"] < 4 * MIB, "flush resumes")
        assert cluster.sum_metric("vdarray_store_loaded_bytes_total", CONTROLLERS[1:]) > 4 * MIB
