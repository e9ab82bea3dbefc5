"""Controllers and drives are killed, paused and restarted under checked load."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import nbd
import pytest
from checked_load import run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, OBJECT_STORE, is_process_running, wait_until

BLOCK_SIZE = 4096
OLD_DATA = b"o" * BLOCK_SIZE
NEW_DATA = b"n" * BLOCK_SIZE
FREQUENT_FLUSH = {"store.flush_age": "1s"}
APPEND_THREADS = {"controller.append_thread_count": 2}


def wait_for_reply(handle, cookie, timeout):
    """Returns True if the command succeeded, and False if it failed or had no reply within timeout."""
    deadline = time.monotonic() + timeout
    with contextlib.suppress(nbd.Error):
        while time.monotonic() < deadline:
            if handle.aio_command_completed(cookie):
                return True
            handle.poll(50)
    return False


def start_write(handle, data, offset=0):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def create_volume_on_drive_group(cluster):
    """Returns the name of a volume whose log is on the drives of drive group 1, which do not hold the catalog."""
    cluster.create_volumes(*(f"data{index}" for index in range(8)))
    return next(name for name, volume in cluster.list_volumes().items() if volume["shard"] // 2 % 2 == 1)


@pytest.mark.parametrize(
    "protocol, size, settings", [("nbd", 4096, {}), ("nvme", 65536, {}), ("nbd", 65536, APPEND_THREADS)]
)
def test_each_controller_is_killed_and_takes_its_shards_back(make_cluster, protocol, size, settings):
    cluster = make_cluster().start(FREQUENT_FLUSH | settings)
    with run_checked_load(cluster, f"--protocol={protocol}", f"--size={size}") as load:
        for victim, survivor in (CONTROLLERS, CONTROLLERS[::-1]):
            cluster.kill_nodes(victim)
            wait_until_sole_owner(cluster, survivor)
            load.wait_for_service()
            cluster.start_node(victim)
            wait_until_balanced(cluster)
    assert load.report["resent_count"] > 0


@pytest.mark.parametrize(
    "protocol, size, settings", [("nbd", 512, {}), ("nvme", 4096, {}), ("nvme", 4096, APPEND_THREADS)]
)
def test_each_controller_is_paused_and_rejoins(make_cluster, protocol, size, settings):
    cluster = make_cluster().start(FREQUENT_FLUSH | settings)
    with run_checked_load(cluster, f"--protocol={protocol}", f"--size={size}") as load:
        for victim, survivor in (CONTROLLERS, CONTROLLERS[::-1]):
            cluster.pause_nodes(victim)
            wait_until_sole_owner(cluster, survivor)
            load.wait_for_service()
            cluster.resume_nodes(victim)
            wait_until_balanced(cluster)


@pytest.mark.parametrize("victim", [0, 1])
def test_deposed_controller_discards_the_requests_in_its_sockets(cluster, victim):
    survivor = 1 - victim
    cluster.create_volumes("first", "second", "third", "fourth")
    volumes = cluster.list_volumes()
    assert {volume["owner"] for volume in volumes.values()} == set(CONTROLLERS)
    with contextlib.ExitStack() as stack:
        handles = [stack.enter_context(cluster.open_volume(name, victim)) for name in volumes]
        for handle in handles:
            handle.pwrite(OLD_DATA, 0)
        cluster.pause_nodes(CONTROLLERS[victim])
        wait_until_sole_owner(cluster, CONTROLLERS[survivor])
        commands = [(handle, handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)) for handle in handles]
        commands += [(handle, start_write(handle, OLD_DATA * 2)) for handle in handles]
        for name in volumes:
            cluster.write_volume(name, NEW_DATA, controller=survivor)
        cluster.resume_nodes(CONTROLLERS[victim])
        assert not any(wait_for_reply(handle, cookie, timeout=10) for handle, cookie in commands)
        assert all(handle.aio_is_dead() or handle.aio_is_closed() for handle in handles)
    wait_until_balanced(cluster)
    for name in volumes:
        assert cluster.read_volume(name, 2 * BLOCK_SIZE, controller=victim) == NEW_DATA + bytes(BLOCK_SIZE)


def test_controller_and_two_drives_are_lost_together(make_cluster):
    cluster = make_cluster().start(FREQUENT_FLUSH)
    with run_checked_load(cluster) as load:
        cluster.kill_nodes(CONTROLLERS[0], *DRIVES[:2])
        load.wait_for_service()
        for name in (CONTROLLERS[0], *DRIVES[:2]):
            cluster.start_node(name, wipe=name in DRIVES)
        wait_until_balanced(cluster)


def test_takeover_does_not_wait_for_the_object_store(cluster):
    with run_checked_load(cluster) as load:
        cluster.pause_nodes(OBJECT_STORE)
        cluster.kill_nodes(CONTROLLERS[0])
        wait_until_sole_owner(cluster, CONTROLLERS[1])
        load.wait_for_service()
        cluster.resume_nodes(OBJECT_STORE)


def test_every_process_is_killed_and_every_local_disk_is_deleted(make_cluster):
    cluster = make_cluster().start(FREQUENT_FLUSH)
    with run_checked_load(cluster, max_latency_seconds=None) as load:
        for _ in range(2):
            load.wait_for_seconds(2)
            cluster.kill_nodes(*cluster.get_nodes())
            for name in DRIVES:
                shutil.rmtree(Path(cluster.directory, cluster.get_node(name)["data_directory"]))
            cluster.start()
        wait_until_balanced(cluster)


def test_crashes_during_takeover_are_harmless(make_cluster):
    cluster = make_cluster().start(FREQUENT_FLUSH)
    with run_checked_load(cluster, max_latency_seconds=None):
        # A takeover lasts a few milliseconds, so these delays end it at different steps.
        for index, delay in enumerate([0, 0.001, 0.002, 0.004, 0.008, 0.016]):
            first_pid, second_pid = (cluster.get_node((index + offset) % 2)["pid"] for offset in (0, 1))
            cluster.allow_exit(*CONTROLLERS)
            os.kill(first_pid, signal.SIGKILL)
            wait_until(lambda: not is_process_running(first_pid), "the first controller exits", interval=0)
            time.sleep(delay)
            os.kill(second_pid, signal.SIGKILL)
            wait_until(lambda: not is_process_running(second_pid), "the second controller exits")
            cluster.start()
            wait_until_balanced(cluster)


@pytest.mark.parametrize("dead_drives", [DRIVES[:3], DRIVES[7:10]], ids=["catalog_drive_group", "other_drive_group"])
def test_load_stalls_with_three_dead_drives_and_resumes_unaided(cluster, dead_drives):
    with run_checked_load(cluster, max_latency_seconds=None) as load:
        cluster.kill_nodes(*dead_drives)
        cluster.wait_for_health("stalled")
        load.wait_for_seconds(3)
        for name in dead_drives:
            cluster.start_node(name)
        wait_until_balanced(cluster)
    assert load.get_max_latency_seconds() > 2


def test_no_write_is_acknowledged_with_three_dead_drives(cluster):
    volume = create_volume_on_drive_group(cluster)
    with cluster.open_volume(volume) as handle:
        cluster.kill_nodes(*DRIVES[7:10])
        cluster.wait_for_health("stalled")
        cookie = start_write(handle, NEW_DATA)
        assert not wait_for_reply(handle, cookie, timeout=2)
        cluster.start_node(DRIVES[7])
        assert wait_for_reply(handle, cookie, timeout=60)
    assert cluster.read_volume(volume, BLOCK_SIZE, controller=1) == NEW_DATA


def test_shard_stays_offline_with_too_few_intact_logs(cluster):
    volume = create_volume_on_drive_group(cluster)
    cluster.write_volume(volume, NEW_DATA)
    lost_drives = DRIVES[7:11]
    cluster.kill_nodes(*CONTROLLERS, *lost_drives)
    for name in lost_drives:
        cluster.start_node(name, wipe=True)
    for name in CONTROLLERS:
        cluster.start_node(name)

    def is_explained(status):
        outages = [problem["description"] for problem in status["problems"] if problem["severity"] == "stalled"]
        return status["is_serving"] and any(all(name in text for name in lost_drives) for text in outages)

    cluster.wait_for_status(is_explained, "status names the drives that the offline shards need")
    assert cluster.list_volumes()[volume]["owner"] is None
    with cluster.open_volume(volume) as handle:
        assert not wait_for_reply(handle, handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0), timeout=2)
        cluster.stop()
