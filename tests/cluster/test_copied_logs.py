"""Arrays that start on copies of their log files."""

import shutil
from pathlib import Path

import pytest

from harness import CONTROLLERS, DRIVES, OBJECT_STORE, run_command, wait_until
from recovery import list_objects

OLD_DATA, NEW_DATA = b"a" * 4096, b"b" * 4096


def expect_refusal(cluster):
    error = cluster.get_cli_error("cluster", "up")
    assert "are copies" in error and "force-takeover --accept-data-loss" in error


def read_modification_times(cluster):
    return {path: path.stat().st_mtime_ns for path in list_objects(cluster, "")}


def test_copied_directory_changes_no_object_until_the_operator_accepts_it(cluster):
    cluster.create_volumes("ledger")
    cluster.write_volume("ledger", OLD_DATA)
    cluster.stop()
    original_directory = cluster.directory.rename(cluster.scratch_directory / "original")
    run_command("cp", "-a", original_directory, cluster.directory)
    modification_times = read_modification_times(cluster)
    log_sizes = {name: len(cluster.read_log(name)) for name in CONTROLLERS + DRIVES}

    expect_refusal(cluster)
    wait_until(lambda: all("not yet been verified" in cluster.read_log(name)[log_sizes[name]:] for name in log_sizes),
               "every node has refused its own probes of the bucket")
    status = cluster.get_status()
    assert not status["object_store"]["is_unavailable"] and "bucket" not in str(status["problems"])
    assert modification_times and read_modification_times(cluster) == modification_times

    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.stop()
    assert cluster.start().read_volume("ledger", len(OLD_DATA)) == OLD_DATA


@pytest.mark.parametrize("keeps_inode", [True, False], ids=["overwritten", "replaced"])
def test_old_log_files_are_refused_until_the_current_ones_return(make_cluster, keeps_inode):
    cluster = make_cluster().start({"store.flush_age": "1h"})
    cluster.create_volumes("ledger")
    cluster.write_volume("ledger", OLD_DATA)
    log_paths = [Path(cluster.get_node(name)["log_path"]) for name in DRIVES]
    with cluster.open_volume("ledger") as handle:
        cluster.kill_nodes(OBJECT_STORE)  # A later root copy would also reveal the old files.
        for path in log_paths:
            shutil.copyfile(path, path.with_name("old"))
        handle.pwrite(NEW_DATA, 0)
        cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    transfer_file = shutil.copyfile if keeps_inode else shutil.move
    for path in log_paths:
        transfer_file(path, path.with_name("current"))
        transfer_file(path.with_name("old"), path)

    expect_refusal(cluster)

    cluster.stop()
    for path in log_paths:
        transfer_file(path.with_name("current"), path)
    assert cluster.start().read_volume("ledger", len(NEW_DATA)) == NEW_DATA


def test_drive_directories_that_a_copy_has_overwritten_are_refused(cluster):
    cluster.create_volumes("ledger")
    with cluster.open_volume("ledger") as handle:
        cluster.kill_nodes(OBJECT_STORE)  # A later root copy would also reveal the old files.
        run_command("cp", "-a", *DRIVES, cluster.scratch_directory, cwd=cluster.directory)
        handle.pwrite(NEW_DATA, 0)
        cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    run_command("cp", "-a", *DRIVES, cluster.directory, cwd=cluster.scratch_directory)
    expect_refusal(cluster)
