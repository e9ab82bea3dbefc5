"""Restores combined with bucket damage, restarts, expansion and operator mistakes."""

import contextlib
import shutil

import pytest

from checked_load import run_checked_load
from harness import CONTROLLERS, DRIVES, OBJECT_STORE, run_vdarray, wait_until
from recovery import (
    VOLUMES, get_problem_text, get_restore_error, list_objects, replace_nodes, run_restore, start_filled_cluster,
    verify_bucket, verify_volumes, wait_until_restorable, write_volumes,
)


def save_objects(cluster):
    """Copies the bucket of a running array, one object at a time."""
    directory = cluster.scratch_directory / "saved-objects"
    directory.mkdir()
    for path in list_objects(cluster, "*/"):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(path, directory)
    return directory


def roll_back_bucket(cluster, directory):
    cluster.kill_nodes(OBJECT_STORE)
    for path in list_objects(cluster, "*/"):
        path.unlink()
    for path in directory.iterdir():
        shutil.copy(path, cluster.get_node(OBJECT_STORE)["data_directory"])
    cluster.start_node(OBJECT_STORE)


@pytest.mark.parametrize("names, loses_tokens", [
    (CONTROLLERS[:1], False), (CONTROLLERS[:1], True), ([CONTROLLERS[1], *DRIVES[:2]], True),
])
def test_bucket_rolled_back_under_load_becomes_a_restore_point_again(make_cluster, names, loses_tokens):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    with run_checked_load(cluster, max_latency_seconds=None):
        directory = save_objects(cluster)
        contents = write_volumes(cluster, waits_for_flush=False)
        cluster.run_cli("array", "hold", "lost")
        for path in list_objects(cluster, f"{array_id}/tokens/") if loses_tokens else []:
            wait_until(lambda: path.read_bytes() != (directory / path.name).read_bytes(), "the token changes")
        roll_back_bucket(cluster, directory)
        cluster.kill_nodes(*names)
        for name in names:
            cluster.start_node(name, wipe=name in DRIVES)
        cluster.wait_for_status(lambda status: "hold lost" in get_problem_text(status), "the hold's loss is reported")
        cluster.run_cli("array", "release", "lost")
    if loses_tokens:
        wait_until(lambda: any("had lost" in cluster.read_log(name) for name in CONTROLLERS), "the loss is logged")
    else:
        wait_until(lambda: verify_bucket(cluster, "--quick")["is_whole"], "the periodic listings have found the loss")
    cluster.wait_until_healthy()
    run_restore(replace_nodes(cluster))
    verify_volumes(cluster.start(), contents)


def test_array_created_by_mistake_leaves_the_lost_one_restorable(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    run_vdarray("array", "create", "--config", replace_nodes(cluster).config_path)
    cluster.start().create_volumes(*VOLUMES)
    write_volumes(cluster)
    assert "--array-id" in get_restore_error(replace_nodes(cluster))
    run_restore(cluster, "--array-id", array_id)
    verify_volumes(cluster.start(), contents)


def test_restored_array_is_expanded_and_loses_power_before_it_has_copied_its_source(make_cluster):
    cluster, source_id, contents = start_filled_cluster(lambda: make_cluster(port_block_count=2))
    wait_until_restorable(cluster)
    array_id = run_restore(replace_nodes(cluster))["array_id"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/strips/"}])
    cluster.start(drive_count=21)
    cluster.run_cli("array", "expand")
    cluster.stop()
    cluster.start_node(OBJECT_STORE)
    cluster.set_bucket_denials([])
    for name in DRIVES[:2]:
        cluster.start_node(name, wipe=True)
    with run_checked_load(cluster.start()):
        cluster.wait_for_status(lambda status: not status["restore"]["is_source_needed"], "the source is not needed")
    cluster.stop()
    for path in list_objects(cluster, source_id):
        path.unlink()
    cluster.start_node(OBJECT_STORE)
    assert verify_bucket(cluster)["is_whole"]
    verify_volumes(cluster.start(), contents)
