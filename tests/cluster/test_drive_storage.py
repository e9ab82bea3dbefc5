"""A drive refuses storage on which it would lose data."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BINARY, MIB, REPOSITORY, run_command, run_vdarray, wait_until
from node_config import read_config, write_config


def get_start_error(config_path, name):
    result = run_vdarray("drive", "--config", config_path, "--name", name, check=False, timeout=20)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("key", ["log_path", "data_directory"])
def test_storage_of_another_drive_is_refused(cluster, key):
    cluster.kill_nodes("drive-01")
    own_path = Path(cluster.get_node("drive-01")[key])
    own_path.rename(cluster.scratch_directory / "original")
    own_path.symlink_to(cluster.get_node("drive-00")[key])
    assert f"{own_path.name} is in use by another process" in get_start_error(cluster.config_path, "drive-01")


needs_mount_namespace = pytest.mark.skipif(
    run_command("unshare", "--mount", "true", check=False).returncode != 0,
    reason="a mount needs root")


@contextlib.contextmanager
def run_drive_on_tmpfs(cluster, mount_options):
    """Yields the process of drive-01, once it is a member, and its data_directory in its own mount namespace."""
    cluster.kill_nodes("drive-01")
    cluster.wait_for_status(lambda status: status["drives"][1]["state"] == "down", "drive-01 is down")
    mount_path, config_path = cluster.scratch_directory / "disk", cluster.directory / "broken-disk.toml"
    mount_path.mkdir()
    config = read_config(cluster)
    config["drives"][1]["data_directory"] = str(mount_path / "data")
    write_config(config_path, config)
    script = f'mount -t tmpfs -o {mount_options} none "$0" && exec "$1" drive --config "$2" --name drive-01'
    process = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, mount_path, BINARY, config_path])
    try:
        cluster.wait_for_status(lambda status: process.poll() or status["drives"][1]["is_member"], "drive-01 joins")
        assert process.poll() is None
        yield process, mount_path / "data"
    finally:
        process.kill()
        process.wait()


@needs_mount_namespace
def test_drive_with_a_broken_local_disk_starts_and_serves_its_log(cluster):
    with run_drive_on_tmpfs(cluster, "nr_inodes=1") as (process, _):
        assert process.poll() is None


@pytest.mark.parametrize("fault, repair", [("ro", "rw"), ("nr_inodes=1", "nr_inodes=100")])
@needs_mount_namespace
def test_drive_locks_its_data_directory_once_a_broken_local_disk_recovers(cluster, fault, repair):
    with run_drive_on_tmpfs(cluster, fault) as (process, data_directory):
        prefix = ["nsenter", "--mount", "--target", str(process.pid)]
        subprocess.run([*prefix, "mount", "-o", f"remount,{repair}", data_directory.parent], check=True)
        visible_directory = Path(f"/proc/{process.pid}/root{data_directory}")
        wait_until(lambda: list(visible_directory.glob("*-slots-*")), "the slot file exists")
        assert subprocess.run(["flock", "--nonblock", visible_directory, "true"]).returncode == 1


def test_log_device_that_has_shrunk_is_refused(cluster):
    cluster.kill_nodes("drive-01")
    os.truncate(cluster.get_node("drive-01")["log_path"], 48 * MIB)
    assert "restore its size" in get_start_error(cluster.config_path, "drive-01")


def test_drive_exits_when_its_log_file_is_deleted(cluster):
    cluster.allow_exit("drive-01")
    os.unlink(cluster.get_node("drive-01")["log_path"])
    cluster.wait_for_status(lambda status: status["tolerable_failures"]["drives"] == 1, "drive-01 counts as failed")
    wait_until(lambda: "cannot find log_path" in cluster.read_log("drive-01"), "drive-01 reports the cause")


def test_foreign_data_after_leading_zeros_is_refused(cluster):
    cluster.kill_nodes("drive-01")
    log_path = Path(cluster.get_node("drive-01")["log_path"])
    contents = bytes(47 * MIB) + os.urandom(MIB)
    log_path.write_bytes(contents)
    assert f"not a vdarray log, at offset {47 * MIB}" in get_start_error(cluster.config_path, "drive-01")
    assert log_path.read_bytes() == contents


@pytest.mark.parametrize("name, is_valid", [("nvme1n1", False), ("sdb1", False), ("vdarray-log", True)])
def test_device_name_that_can_change_is_refused(tmp_path, name, is_valid):
    example = (REPOSITORY / "packaging/vdarray.example.toml").read_text()
    (tmp_path / "vdarray.toml").write_text(example.replace("/srv/log/log", f"/dev/{name}"))
    result = run_vdarray("config", "check", "--config", tmp_path / "vdarray.toml", check=is_valid)
    assert is_valid or (result.returncode == 1 and "/dev/disk/by-id" in result.stderr)


def test_log_device_in_memory_is_refused_on_separate_machines(isolated_network, cluster):
    cluster.stop()
    config_path = cluster.directory / "separate.toml"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory:
        drive_directory = Path(cluster.get_node("drive-00")["log_path"]).parent
        drive_directory.rename(cluster.scratch_directory / "original")
        drive_directory.symlink_to(memory_directory)
        config = cluster.config_path.read_text().replace('name = "drive-13"', 'name = "drive-13"\nhost = "192.0.2.1"')
        config_path.write_text(config)
        assert "is in memory" in get_start_error(config_path, "drive-00")
        assert not any(drive_directory.iterdir())

        config_path.write_text("log.allow_volatile_device = true\n" + config)
        command = [BINARY, "drive", "--config", config_path, "--name", "drive-00"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            has_started = any("opened log device" in line for line in process.stderr)
            process.kill()
        assert has_started


needs_loop_devices = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="a loop device needs root")


@contextlib.contextmanager
def attach_loop_device(image_path):
    device_path = run_command("losetup", "--find", "--show", image_path).stdout.strip()
    try:
        yield device_path
    finally:
        run_command("losetup", "--detach", device_path)


def read_start_messages(cluster, config, log_path):
    """Runs drive-00 on log_path until it has opened that device, or has exited."""
    config["drives"][0]["log_path"] = log_path
    write_config(cluster.directory / "device.toml", config)
    command = [BINARY, "drive", "--config", cluster.directory / "device.toml", "--name", "drive-00"]
    messages = ""
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        while "opened log device" not in messages and (line := process.stderr.readline()):
            messages += line
        process.kill()
    return messages


@needs_loop_devices
def test_block_device_is_a_copy_only_if_its_disk_has_changed(cluster):
    cluster.stop()
    config, image_path = read_config(cluster), cluster.scratch_directory / "image"
    image_path.write_bytes(bytes(32 * MIB))
    with attach_loop_device(image_path) as first_path, attach_loop_device(image_path) as renumbered_path:
        for device_path in first_path, renumbered_path:
            messages = read_start_messages(cluster, config, device_path)
            assert "opened log device" in messages and "is a copy" not in messages
    with attach_loop_device(shutil.copy(image_path, cluster.scratch_directory / "copy")) as copy_path:
        assert "is a copy" in read_start_messages(cluster, config, copy_path)


@needs_loop_devices
def test_disk_of_an_unknown_model_is_formatted_only_with_the_setting(isolated_network, cluster):
    cluster.stop()
    config, image_path = read_config(cluster), cluster.scratch_directory / "image"
    config["drives"][13]["host"] = "192.0.2.1"
    allowing_config = config | {"log": config.get("log", {}) | {"allow_unknown_device": True}}
    image_path.write_bytes(bytes(32 * MIB))
    with attach_loop_device(image_path) as device_path:
        assert "log.allow_unknown_device" in read_start_messages(cluster, config, device_path)
        assert image_path.read_bytes().count(0) == 32 * MIB
        assert "opened log device" in read_start_messages(cluster, allowing_config, device_path)
        assert "opened log device" in read_start_messages(cluster, config, device_path)
