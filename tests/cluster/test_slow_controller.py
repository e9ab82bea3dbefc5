"""A controller is alive but slow, or only seems to be."""

import contextlib
import fcntl
import os
import re
import subprocess
import threading
import time
from datetime import datetime

import pytest
from checked_load import run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, wait_until
from impaired_link import FAR_ADDRESS, ImpairedLink, Impairment

IMPAIRMENTS = {
    "loss_10_percent": Impairment(loss=0.1),
    "loss_30_percent": Impairment(loss=0.3),
    "round_trip_50_ms": Impairment(delay_seconds=0.025),
    "bandwidth_20_mbit": Impairment(bits_per_second=20e6),
}
HOST_SETTING = f'host = "{FAR_ADDRESS}"\n'
# Twice the shortest time after which a controller returns.
OBSERVATION_SECONDS = 8


def list_event_times(cluster, name, pattern):
    lines = re.findall(rf"^(\S+) .*{pattern}", cluster.read_log(name), re.MULTILINE)
    return [datetime.fromisoformat(line).timestamp() for line in lines]


def count_datasets(cluster):
    return sum(len(list_event_times(cluster, name, "leading view")) for name in CONTROLLERS)


def expect_takeover_and_failback(cluster, name, fault):
    """fault is a context manager."""
    peer = CONTROLLERS[1 - CONTROLLERS.index(name)]
    with run_checked_load(cluster, "--size=8KiB") as load:
        start_time = time.time()
        with fault:
            wait_until(lambda: list_event_times(cluster, name, "yielding"), f"{name} yields")
            wait_until_sole_owner(cluster, peer)
            takeover_seconds = max(list_event_times(cluster, peer, "acquired with epoch")) - start_time
            dataset_count = count_datasets(cluster)
            load.wait_for_service()
            load.wait_for_seconds(OBSERVATION_SECONDS)
            assert count_datasets(cluster) == dataset_count
            cluster.wait_for_status(lambda status: f"{name} has yielded" in str(status["problems"]), "status says why")
        wait_until_balanced(cluster)
    print(f"takeover after {takeover_seconds:.1f} s; longest request {load.get_max_latency_seconds():.1f} s")


def make_controller_0_lead(cluster, start_node):
    cluster.kill_nodes(*CONTROLLERS)
    start_node(CONTROLLERS[0])
    wait_until_sole_owner(cluster, CONTROLLERS[0])
    start_node(CONTROLLERS[1])
    wait_until_balanced(cluster)


@pytest.mark.parametrize("name", CONTROLLERS, ids=["leader", "follower"])
@pytest.mark.parametrize("impairment", IMPAIRMENTS)
def test_peer_takes_over_from_a_controller_with_an_impaired_network(isolated_network, make_cluster, impairment, name):
    @contextlib.contextmanager
    def impair_link():
        link.impairment = IMPAIRMENTS[impairment]
        yield
        link.impairment = Impairment()

    def start_node(node):
        return link.run_at_far_end(cluster.start_node, node) if node == name else cluster.start_node(node)

    with ImpairedLink() as link:
        cluster = make_cluster().start({"store.flush_age": "1s"})
        cluster.kill_nodes(*DRIVES)
        entry = f'name = "{name}"\n'
        cluster.config_path.write_text(cluster.config_path.read_text().replace(entry, entry + HOST_SETTING))
        assert FAR_ADDRESS in cluster.config_path.read_text()
        for drive in DRIVES:
            cluster.start_node(drive)
        make_controller_0_lead(cluster, start_node)
        expect_takeover_and_failback(cluster, name, impair_link())


@contextlib.contextmanager
def limit_cpu_to_a_tenth(cluster, name):
    def run_duty_cycle():
        while not is_finished.wait(0.01):
            cluster.pause_nodes(name)
            time.sleep(0.09)
            cluster.resume_nodes(name)

    is_finished = threading.Event()
    thread = threading.Thread(target=run_duty_cycle)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@pytest.mark.parametrize("name", CONTROLLERS, ids=["leader", "follower"])
def test_peer_takes_over_from_a_controller_that_is_starved_of_cpu(make_cluster, name):
    cluster = make_cluster().start({"store.flush_age": "1s"})
    make_controller_0_lead(cluster, cluster.start_node)
    expect_takeover_and_failback(cluster, name, limit_cpu_to_a_tenth(cluster, name))


def test_neither_yields_if_both_are_starved_of_cpu(cluster):
    dataset_count = count_datasets(cluster)
    with run_checked_load(cluster) as load:
        with limit_cpu_to_a_tenth(cluster, CONTROLLERS[0]), limit_cpu_to_a_tenth(cluster, CONTROLLERS[1]):
            load.wait_for_seconds(OBSERVATION_SECONDS)
    assert count_datasets(cluster) == dataset_count


@pytest.fixture
def two_busy_cpus():
    """Confines the test and its processes to two CPUs, which four other processes keep busy."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[-2:])
    processes = [subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"], start_new_session=True)
                 for _ in range(4)]
    yield
    for process in processes:
        process.kill()
        process.wait()
    os.sched_setaffinity(0, cpus)


def test_overload_of_one_controller_on_a_busy_machine_causes_no_takeover(two_busy_cpus, make_cluster):
    cluster = make_cluster().start()
    dataset_count = count_datasets(cluster)
    for size in ("4KiB", "256KiB"):
        cluster.run_cli("bench", f"--active-owner={CONTROLLERS[0]}", f"--size={size}", "--queue-depth=64",
                        "--duration=8s", "--working-set=16MiB", "--cpus=none")
    assert count_datasets(cluster) == dataset_count


@contextlib.contextmanager
def block_standard_error(cluster, names):
    """Restarts the nodes with a full pipe as their log. Their logs cannot be read meanwhile."""
    with contextlib.ExitStack() as stack:
        for name in names:
            cluster.kill_nodes(name)
            path = cluster.directory / "logs" / f"{name}.log"
            path.unlink()
            os.mkfifo(path)
            pipe = stack.enter_context(open(path, "r+b", buffering=0))
            pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
            try:
                cluster.start_node(name, timeout=20)
            finally:
                path.unlink()
            cluster.wait_until_healthy()
        yield


def test_blocked_standard_error_does_not_delay_a_takeover(cluster):
    with block_standard_error(cluster, [CONTROLLERS[1], *DRIVES[:3]]), run_checked_load(cluster) as load:
        cluster.kill_nodes(CONTROLLERS[0])
        wait_until_sole_owner(cluster, CONTROLLERS[1])
    print(f"takeover with a longest request of {load.get_max_latency_seconds():.2f} s")
