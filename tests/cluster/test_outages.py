"""Bucket outages that outlast the write buffers."""

from checked_load import run_checked_load, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, wait_until


def test_evicted_writes_survive_the_loss_of_a_controller_and_two_drives(make_cluster):
    cluster = make_cluster().start({"controller.write_buffer_size": "4MiB", "log.device_size": "128MiB"})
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
