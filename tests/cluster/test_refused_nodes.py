"""Nodes that disagree with the array or duplicate a running node, and the changes of settings that stay possible."""

import contextlib
import os
import shutil
import subprocess

import pytest

from checked_load import run_checked_load
from harness import BINARY, CONTROLLERS, DRIVES, KIB, MIB, check_wide_capacity, reserve_port_block, wait_until
from node_config import find_node, read_config, write_config

VOLUMES = [f"vol{index}" for index in range(8)]
PORT_KEYS = ["admin_port", "log_port", "bulk_port", "nbd_port", "nvme_port", "peer_port"]


class ExtraNode:
    """A process that the launcher does not know, with its own copy of the configuration."""

    def __init__(self, cluster, name, stack):
        self.name = name
        self.config = read_config(cluster)
        self.settings = find_node(self.config, name)
        self._stack = stack
        self._directory = cluster.directory
        self._log_path = cluster.scratch_directory / f"extra-{name}.log"

    def use_other_ports(self):
        base_port, reservation = reserve_port_block()
        self._stack.callback(reservation.close)
        self.settings.update({key: base_port + index for index, key in enumerate(PORT_KEYS) if key in self.settings})
        return self

    def use_blank_devices(self):
        self.settings.update(log_path=f"extra-{self.name}-log", data_directory=f"extra-{self.name}-data")
        return self

    def start(self):
        path = self._directory / f"extra-{self.name}.toml"
        write_config(path, self.config)
        command = [BINARY, self.name.partition("-")[0], "--config", path, "--name", self.name]
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self._stack.callback(self.stop)
        return self

    def stop(self):
        self.process.kill()
        self.process.wait()

    def read_log(self):
        return self._log_path.read_text()


@pytest.fixture
def make_node(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda name: ExtraNode(cluster, name, stack)


@pytest.fixture(autouse=True)
def check_data(cluster):
    """Requires that data which was written before the test is intact after it."""
    cluster.create_volumes(*VOLUMES)
    data = os.urandom(64 * KIB)
    for volume in VOLUMES:
        cluster.write_volume(volume, data, offset=512 * MIB)
    yield
    for volume in VOLUMES:
        assert cluster.read_volume(volume, len(data), offset=512 * MIB) == data


def wait_for_refusal(cluster, name, cause, read_log):
    def has_refusal(status):
        descriptions = [problem["description"] for problem in status["problems"]]
        return any(text.startswith(name) and "is refused" in text and cause in text for text in descriptions)

    cluster.wait_for_status(has_refusal, f"the status refuses {name} with {cause!r}", timeout=20)
    wait_until(lambda: cause in read_log(), f"{name} logs {cause!r}", timeout=20)


def get_epochs(cluster):
    return [shard["epoch"] for shard in cluster.wait_until_healthy()["shards"]]


def restart_nodes(cluster, names):
    for name in names:
        cluster.kill_nodes(name)
        cluster.start_node(name)
        cluster.wait_until_healthy(timeout=30)


def test_drives_appended_to_the_file_change_nothing(cluster):
    config = read_config(cluster)
    base_port, reservation = reserve_port_block()
    with reservation:
        for index in range(14, 21):
            port = base_port + 3 * index
            ports = {"admin_port": port, "log_port": port + 1, "bulk_port": port + 2}
            paths = {"log_path": f"log{index}", "data_directory": f"data{index}"}
            config["drives"].append({"name": f"drive-{index}", **ports, **paths})
        write_config(cluster.config_path, config)
        with run_checked_load(cluster):
            restart_nodes(cluster, reversed(CONTROLLERS))
        status = cluster.wait_until_healthy()
        assert [drive["name"] for drive in status["drives"]] == DRIVES
        assert status["problems"] == []


def test_duplicates_are_refused(cluster, make_node):
    epochs = get_epochs(cluster)
    nodes = [make_node(name).use_other_ports() for name in [*CONTROLLERS, "drive-03", "drive-10"]]
    nodes[2].use_blank_devices()
    fork_path = cluster.directory / nodes[3].use_blank_devices().settings["log_path"]
    shutil.copy(cluster.get_node("drive-10")["log_path"], fork_path)
    with run_checked_load(cluster):
        for node in nodes:
            node.start()
        for node in nodes:
            wait_for_refusal(cluster, node.name, f"is a duplicate of the running {node.name}", node.read_log)
    assert get_epochs(cluster) == epochs
    for node in nodes:
        node.stop()
    cluster.wait_for_status(lambda status: status["problems"] == [], "the refusals have expired")


@pytest.mark.parametrize("name, section, settings", [
    ("controller-1", "array", {"name": "other"}),
    ("controller-1", "array", {"heartbeat_interval": "2s", "failure_timeout": "10s"}),
    ("controller-1", "controller", {"worker_count": 3}),
    ("controller-0", "controller", {"worker_count": 3}),
    ("drive-09", "array", {"name": "other"}),
])
def test_a_node_with_another_setting_is_refused(cluster, make_node, name, section, settings):
    cluster.kill_nodes(name)
    node = make_node(name)
    node.config[section].update(settings)
    wait_for_refusal(cluster, name, f"{section}.{next(iter(settings))}", node.start().read_log)
    assert cluster.get_status()["health"] == "degraded"
    node.stop()
    cluster.start_node(name)
    cluster.wait_until_healthy()


def test_a_blank_drive_with_a_reordered_file_is_refused(cluster, make_node):
    cluster.kill_nodes("drive-03")
    node = make_node("drive-03").use_blank_devices()
    drives = node.config["drives"]
    drives[3], drives[10] = drives[10], drives[3]
    wait_for_refusal(cluster, "drive-03", "the order of the nodes differs", node.start().read_log)


def test_the_log_device_of_another_drive_is_refused(cluster, make_node):
    cluster.kill_nodes("drive-03")
    node = make_node("drive-03")
    other_drive = find_node(node.config, "drive-04")
    node.settings["log_path"], other_drive["log_path"] = other_drive["log_path"], node.settings["log_path"]
    wait_for_refusal(cluster, "drive-03", "is in use by another process", node.start().read_log)
    assert node.process.wait() == 1
    cluster.kill_nodes("drive-04")
    wait_for_refusal(cluster, "drive-03", "belongs to drive index 4", node.start().read_log)
    assert node.process.wait() == 1
    cluster.start().wait_until_healthy()


def test_a_log_device_inside_the_data_directory_is_refused(cluster):
    error = cluster.get_cli_error("cluster", "up", "--set", "drive-03.log_path=drive-03/data/log")
    assert "is inside its data_directory" in error


def test_a_drive_of_another_array_with_the_same_secret_is_refused(cluster, make_node, make_cluster):
    other_cluster = make_cluster().start()
    other_array_id = other_cluster.get_status()["array_id"]
    other_cluster.stop()
    cluster.kill_nodes("drive-03")
    node = make_node("drive-03")
    node.settings.update({key: other_cluster.get_node("drive-03")[key] for key in ("log_path", "data_directory")})
    wait_for_refusal(cluster, "drive-03", f"array {other_array_id}", node.start().read_log)
    node.stop()
    other_cluster.start().wait_until_healthy()


def test_nodes_change_their_addresses_without_a_restart_of_others(cluster, make_node):
    def move_node(name):
        cluster.kill_nodes(name)
        node = make_node(name).use_other_ports().start()
        admin_url = f"http://127.0.0.1:{node.settings['admin_port']}"

        def has_moved(status):
            urls = [entry["admin_url"] for entry in status["drives"] + status["controllers"]]
            return status["health"] == "healthy" and admin_url in urls

        cluster.wait_for_status(has_moved, f"{name} serves at {admin_url}", timeout=30)
        return node

    with run_checked_load(cluster):
        for name in ("drive-02", "drive-08", "drive-09", "drive-10"):
            move_node(name)
        restart_nodes(cluster, CONTROLLERS)  # Their file still has the old addresses.
    move_node("controller-0").stop()
    cluster.start_node("controller-0")
    cluster.wait_until_healthy()


def test_a_rolling_restart_changes_settings(cluster):
    total_bytes = cluster.get_status()["capacity"]["total_bytes"]
    capacity = cluster.get_status()["drives"][0]["disk_capacity_bytes"]
    with run_checked_load(cluster):
        cluster.start({"drive.data_capacity": 2 * capacity, "store.strip_size": "512KiB",
                       "array.heartbeat_interval": "200ms", "array.failure_timeout": "3s"})
        restart_nodes(cluster, DRIVES[:6])
        check_wide_capacity(cluster.get_status(), total_bytes)
        restart_nodes(cluster, DRIVES[6:])
        check_wide_capacity(cluster.get_status(), 2 * total_bytes)
        restart_nodes(cluster, CONTROLLERS)
