"""cluster up, down, start-node and stop-node."""

import json
import os
import signal
import re
import socket
import subprocess
from pathlib import Path

import pytest

from harness import BINARY, CONTROLLERS, DRIVES, MIB, OBJECT_STORE
from harness import check_wide_capacity, is_process_running, needs_network_namespace, run_command, run_vdarray
from slot_file import list_local_strips


def get_pids(cluster):
    return {name: node["pid"] for name, node in cluster.get_nodes().items()}


def test_up_describes_detached_nodes_with_private_files(cluster):
    nodes = cluster.get_nodes()
    assert list(nodes) == [*CONTROLLERS, *DRIVES, OBJECT_STORE]
    assert [nodes[name]["group"] for name in DRIVES] == [0] * 7 + [1] * 7
    assert Path(nodes["drive-00"]["log_path"]).is_file() and Path(nodes["drive-00"]["data_directory"]).is_dir()
    assert all(os.getpgid(pid) == pid for pid in get_pids(cluster).values())
    for pid in get_pids(cluster).values():
        os.kill(pid, signal.SIGHUP)
    cluster.wait_until_healthy()  # Nothing restarts a node that exits.
    assert [path for path in cluster.directory.rglob("*") if path.stat().st_mode & 0o077] == []


def test_restart_keeps_data_and_settings_also_in_a_moved_directory(make_cluster):
    cluster = make_cluster().start({"drive.data_capacity": "1GiB"})
    data = os.urandom(MIB)
    cluster.create_volumes("data")
    cluster.write_volume("data", data)
    cluster.pause_nodes("drive-02", "controller-1")
    old_pids = get_pids(cluster)
    cluster.stop()
    assert not any(map(is_process_running, old_pids.values()))

    cluster.directory = cluster.directory.rename(cluster.scratch_directory / "moved array")
    cluster.start({"log.batch_interval": "10us"})
    assert cluster.read_volume("data", MIB, controller=1) == data
    check_wide_capacity(cluster.get_status(), 12 * 2**30)
    assert 'log.batch_interval = "10us"' in (cluster.directory / "vdarray.toml").read_text()


def test_up_starts_only_the_stopped_nodes(cluster):
    old_pids = get_pids(cluster)
    cluster.kill_nodes("drive-05", "controller-0")
    cluster.start()
    assert [name for name, pid in get_pids(cluster).items() if pid != old_pids[name]] == ["controller-0", "drive-05"]
    cluster.wait_until_healthy()


def test_wipe_removes_only_the_files_of_the_drive(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms", "drive.data_capacity": "1024TiB"})
    assert "less than drive.data_capacity" in cluster.read_log("drive-00")
    cluster.create_volumes(*(f"volume-{shard}" for shard in range(4)))
    for shard in range(4):
        cluster.write_volume(f"volume-{shard}", os.urandom(MIB))
    cluster.wait_until_flushed()
    cluster.kill_nodes("drive-00", OBJECT_STORE)  # Without the bucket, the drive cannot refill.
    directory = Path(cluster.get_node("drive-00")["data_directory"])
    strip_name = min(list_local_strips(cluster, ["drive-00"]))
    (directory / "photos").mkdir()
    user_files = [directory / "notes.txt", directory / "photos" / "1.jpg"]
    for path in [*user_files, directory / ".temporary-7", directory / strip_name]:
        path.touch()
    cluster.start_node("drive-00", wipe=True)
    assert not list_local_strips(cluster, ["drive-00"])
    files = {path for path in directory.rglob("*") if path.is_file()}
    assert sorted(files - set(directory.glob("*-slots-0000"))) == user_files


def test_a_base_port_that_is_too_high_names_the_limit(make_cluster):
    error = make_cluster().get_cli_error("cluster", "up", "--base-port", 65530)
    port_count, limit = map(int, re.search(r"needs (\d+) ports; use a --base-port of at most (\d+)", error).groups())
    assert limit + port_count == 65535


def test_commands_that_conflict_with_the_array_change_nothing(cluster):
    old_pids, old_config = get_pids(cluster), cluster.config_path.read_text()
    assert "is running" in cluster.get_cli_error("cluster", "start-node", "drive-00", "--wipe")
    assert '"drive-14"' in cluster.get_cli_error("cluster", "start-node", "drive-14")
    assert "dev array" in cluster.get_cli_error("cluster", "up", "--profile", "saltmarsh")
    assert "14 drives" in cluster.get_cli_error("cluster", "up", "--drive-count", "7")
    assert "cluster down" in cluster.get_cli_error("cluster", "up", "--set", "controller.worker_count=3")
    cluster.kill_nodes(OBJECT_STORE)
    assert "only copy" in cluster.get_cli_error("cluster", "start-node", OBJECT_STORE, "--wipe")
    assert (get_pids(cluster), cluster.config_path.read_text()) == (old_pids, old_config)


@pytest.mark.parametrize(
    "arguments, expected_texts",
    [
        (["--set", "log.device_sise=1GiB"], ["log.device_sise", "log.device_size"]),
        (["--set", "log.device_size=big"], ['"big"', "such as"]),
        (["--set", "array.shard_count=0"], ["0 is out of range", "1 to 256"]),
        (["--drive-count", "8"], ["8 not in", "7,14"]),
        (["--profile", "production"], ['"production"', "dev or saltmarsh"]),
    ],
)
def test_invalid_options_create_nothing(make_cluster, arguments, expected_texts):
    cluster = make_cluster()
    error = cluster.get_cli_error("cluster", "up", "--base-port", cluster.base_port, *arguments)
    assert all(text in error for text in expected_texts), error
    assert not cluster.directory.exists()


def test_an_occupied_port_is_named(make_cluster):
    cluster = make_cluster()
    with socket.create_server(("127.0.0.1", cluster.base_port + 1)):
        error = cluster.get_cli_error("cluster", "up", "--base-port", cluster.base_port)
    assert f"port {cluster.base_port + 1}" in error and "--base-port" in error
    assert not cluster.directory.exists()


def test_a_directory_with_other_files_is_refused(tmp_path):
    (tmp_path / "notes.txt").touch()
    assert "not empty" in run_vdarray("cluster", "up", "--directory", tmp_path, check=False).stderr
    assert "holds no local array" in run_vdarray("status", "--directory", tmp_path, check=False).stderr


def test_a_failed_first_start_reports_the_node_and_can_be_repeated(make_cluster):
    cluster = make_cluster()
    arguments = ["--base-port", cluster.base_port, "--set", f"drive-03.log_path={cluster.scratch_directory}"]
    error = cluster.get_cli_error("cluster", "up", *arguments)
    assert "drive-03 exited" in error and "directory" in error
    assert not any(map(is_process_running, get_pids(cluster).values()))
    cluster.allow_exit(*cluster.get_nodes())
    cluster.start({"drive-03.log_path": "drive-03/log"})


def test_down_ignores_a_process_that_reuses_a_pid(cluster):
    cluster.stop()
    path = cluster.directory / "cluster.json"
    document = json.loads(path.read_text())
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        document["nodes"][0]["pid"] = other_process.pid
        path.write_text(json.dumps(document))
        cluster.stop()
        assert other_process.poll() is None


@needs_network_namespace
def test_concurrent_arrays_choose_distinct_free_ports(make_cluster):
    clusters = [make_cluster(), make_cluster()]
    script = 'ip link set lo up; "$0" cluster up --directory "$1" & "$0" cluster up --directory "$2" && wait $!'
    run_command("unshare", "--net", "sh", "-ec", script, BINARY, *(cluster.directory for cluster in clusters))
    assert sorted(cluster.get_node(0)["nbd_port"] for cluster in clusters) == [10809, 10909]


def test_an_array_of_four_drive_groups_stores_data_in_each(isolated_network, make_cluster):
    cluster = make_cluster()
    with socket.create_server(("127.0.0.1", 10909)):
        cluster.run_cli("cluster", "up", "--drive-count", "28")
    assert cluster.get_node(0)["nbd_port"] == 11009
    for volume in cluster.create_volumes(*(f"volume-{shard}" for shard in range(8))):
        data = os.urandom(4096)
        cluster.write_volume(volume["name"], data)
        assert cluster.read_volume(volume["name"], len(data), controller=1) == data

    def has_quorum_in_each_group(status):
        groups = [drive["group"] for drive in status["drives"] if drive["log_used_bytes"] > 0]
        return status["health"] == "healthy" and all(groups.count(group) >= 4 for group in range(4))

    # A drive's figures are from its last heartbeat, which can precede the last write.
    cluster.wait_for_status(has_quorum_in_each_group, "4 drives of each drive group hold log records")


def test_a_newer_cluster_file_is_refused(tmp_path):
    (tmp_path / "cluster.json").write_text('{"version": 2}')
    assert "format version 2" in run_vdarray("cluster", "up", "--directory", tmp_path, check=False).stderr
