"""Which restore point a restore or a verification selects, and what it claims about it."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request

import pytest

from harness import CONTROLLERS, HTTP_OPENER, MIB, OBJECT_STORE, make_credentials_environment, run_vdarray, wait_until
from recovery import (
    SETTINGS, VOLUMES, copy_bucket, get_endpoint_setting, get_qualified_name, get_restore_error, list_objects,
    replace_nodes, run_restore, run_restore_command, select_volumes, set_config_values, start_blank_cluster,
    start_filled_cluster, verify_bucket, verify_volumes, wait_until_restorable, write_volumes,
)


def get_verification_error(cluster, hold_name):
    return cluster.get_cli_error("array", "verify", "--bucket-only", "--quick", "--hold", hold_name)


def test_a_copy_without_the_last_hold_fails_and_keeps_the_earlier_one(make_cluster):
    source, array_id, contents = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, source, {})
    first_name = source.run_json("array", "hold", "nightly")["qualified_name"]
    copy_bucket(source, backup)
    assert verify_bucket(backup, "--hold", first_name)["hold"] == first_name
    source.run_cli("array", "release", "nightly")
    write_volumes(source)
    second_name = source.run_json("array", "hold", "nightly")["qualified_name"]
    assert first_name in get_verification_error(backup, second_name)
    backup.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    copy_bucket(source, backup)
    backup.set_bucket_denials([])
    source.stop()
    assert second_name in get_verification_error(backup, second_name)
    assert first_name in get_restore_error(backup, "--hold", "nightly")
    assert run_restore(backup, "--hold", first_name)["hold"] == first_name
    verify_volumes(backup.start(), contents)


def test_an_outdated_copy_cannot_be_verified_by_the_plain_hold_name(make_cluster, tmp_path):
    source, _, _ = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, source, {})
    first_name = source.run_json("array", "hold", "nightly")["qualified_name"]
    copy_bucket(source, backup)
    source.run_cli("array", "release", "nightly")
    source.run_cli("array", "hold", "nightly", env={"HOME": str(tmp_path)})  # As another user.
    assert verify_bucket(backup, "--hold", first_name)["is_whole"]
    assert "--hold nightly@TIME" in get_verification_error(backup, "nightly")
    assert first_name in get_verification_error(backup, get_qualified_name(source, "nightly"))


def list_unheld_states(cluster, array_id):
    return list_objects(cluster, f"{array_id}/roots/") + list_objects(cluster, f"{array_id}/points/")


def deny_catalog_uploads(cluster, array_id):
    cluster.set_bucket_denials(
        [{"operations": ["PUT"], "prefix": f"{array_id}/{prefix}"} for prefix in ["roots/ffff/", "points/"]])


def test_newest_shards_takes_a_shard_without_a_root_copy_from_the_last_manifest(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    shard = cluster.list_volumes()[VOLUMES[3]]["shard"]
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/{shard:04x}/"):
        path.unlink()
    assert "All volumes are from one instant" in run_restore_command(replace_nodes(cluster)).stdout
    assert not verify_bucket(cluster, "--newest-shards")["is_whole"]
    result = run_restore_command(cluster, "--newest-shards")
    assert f"root copy of shard {shard}" in result.stderr
    assert "do not share an instant" in result.stdout and "one instant" not in result.stdout
    verify_volumes(cluster.start(), contents)


@pytest.mark.parametrize("prefix, options", [("points/", []), ("roots/0*/", ["--newest-shards"])])
def test_a_restore_refuses_an_older_object_under_a_later_key(make_cluster, prefix, options):
    cluster = make_cluster().start(SETTINGS)
    cluster.create_volumes(*VOLUMES)
    array_id = cluster.get_status()["array_id"]
    wait_until_restorable(cluster)
    old_objects = [path.read_bytes() for path in list_objects(cluster, f"{array_id}/{prefix}")]
    write_volumes(cluster)
    wait_until_restorable(cluster)
    cluster.stop()
    for path, data in zip(list_objects(cluster, f"{array_id}/{prefix}"), old_objects, strict=True):
        path.write_bytes(data)
    assert ("lacks data" if options else "corrupt") in get_restore_error(replace_nodes(cluster), *options)


def make_backup_with_a_later_hold(make_cluster):
    """Returns a stopped array whose bucket has only hold "nightly" from after a restart, and that hold's objects."""
    cluster, array_id, old_contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "first")  # Keeps the segments of old_objects.
    wait_until_restorable(cluster)
    cluster.stop()
    old_objects = {path: path.read_bytes() for path in list_unheld_states(cluster, array_id)}
    first_paths = list_objects(cluster, f"{array_id}/holds/")
    contents = write_volumes(cluster.start())
    cluster.run_cli("array", "hold", "nightly")
    cluster.stop()
    for path in list_unheld_states(cluster, array_id):
        path.unlink()
    for path, data in old_objects.items():
        path.write_bytes(data)
    return cluster, set(list_objects(cluster, f"{array_id}/holds/")) - set(first_paths), old_contents, contents


def test_a_restore_refuses_an_older_manifest_if_that_of_a_later_hold_is_corrupt(make_cluster):
    cluster, (path,), old_contents, _ = make_backup_with_a_later_hold(make_cluster)
    path.write_bytes(bytes(path.stat().st_size))
    assert path.name.replace("+", "/") in get_restore_error(replace_nodes(cluster))
    assert not verify_bucket(cluster)["is_whole"]
    assert select_volumes(run_restore(cluster, "--accept-data-loss"), "complete") == VOLUMES
    verify_volumes(cluster.start(), old_contents)


def test_a_restore_uses_a_later_hold_that_a_restart_separates_from_the_root_copies(make_cluster):
    cluster, _, _, contents = make_backup_with_a_later_hold(make_cluster)
    run_restore(replace_nodes(cluster))
    verify_volumes(cluster.start(), contents)


def test_a_restore_prefers_the_hold_of_a_backup_without_root_copies_to_an_older_bucket(make_cluster):
    backup, array_id, _ = start_filled_cluster(make_cluster)
    cluster = start_blank_cluster(make_cluster, backup, {"restore_source": get_endpoint_setting(backup)})
    wait_until_restorable(backup)
    copy_bucket(backup, cluster)
    contents = write_volumes(backup)
    backup.run_cli("array", "hold", "nightly")
    backup.stop()
    for path in list_unheld_states(backup, array_id):
        path.unlink()
    backup.start_node(OBJECT_STORE)
    assert run_restore(cluster)["source_bucket"] == "restore_source"
    verify_volumes(cluster.start(), contents)


def test_an_unrelated_array_does_not_hide_a_restore_that_never_started(make_cluster):
    cluster, source_id, _ = start_filled_cluster(make_cluster)
    restored_id = run_restore(replace_nodes(cluster))["array_id"]
    cluster.stop()
    for path in list_objects(cluster, f"{source_id}/"):
        path.unlink()
    unrelated = make_cluster().start()
    unrelated.create_volumes("unrelated")
    unrelated.run_cli("array", "hold", "nightly")
    unrelated.stop()
    shutil.copytree(unrelated.directory / OBJECT_STORE, cluster.directory / OBJECT_STORE, dirs_exist_ok=True)
    error = get_restore_error(replace_nodes(cluster))
    assert "several arrays" in error and restored_id in error


def test_an_old_copy_hides_neither_the_roots_nor_the_holds_of_the_array(make_cluster):
    cluster, _, _ = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, cluster, {})
    first_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    copy_bucket(cluster, backup)
    cluster.run_cli("array", "release", "nightly")
    contents = write_volumes(cluster)
    second_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    set_config_values(cluster, "restore_source", get_endpoint_setting(backup))
    replace_nodes(cluster)
    assert verify_bucket(cluster)["bucket"] == "object_store"
    assert verify_bucket(cluster, "--hold", first_name)["bucket"] == "restore_source"
    assert f"[restore_source] lacks hold {second_name}" in get_verification_error(cluster, second_name)
    report = run_restore(cluster, "--hold", "nightly")
    assert (report["source_bucket"], report["hold"]) == ("object_store", second_name)
    verify_volumes(cluster.start(), contents)


def test_a_repeated_hold_has_the_writes_since_the_pending_one(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "500ms")
    contents = write_volumes(cluster)
    with ThreadPoolExecutor() as executor:
        (first_hold,) = cluster.run_json("array", "holds")
        command = executor.submit(cluster.run_json, "array", "hold", "nightly", "--timeout", "60s")
        wait_until(lambda: first_hold not in cluster.run_json("array", "holds"), "the pending hold is replaced")
        cluster.set_bucket_denials([])
    hold = command.result()
    wait_until(lambda: cluster.run_json("array", "holds") == [hold], "the pending hold is released")
    run_restore(replace_nodes(cluster), "--hold", "nightly")
    verify_volumes(cluster.start(), contents)


def test_a_deleted_volume_is_not_restored_as_zeros_from_an_older_catalog(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    deny_catalog_uploads(cluster, array_id)
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force", "--purge")
    del contents[VOLUMES[0]]
    wait_until_restorable(cluster)
    assert select_volumes(run_restore(replace_nodes(cluster), "--newest-shards"), "complete") == VOLUMES[1:]
    verify_volumes(cluster.start(), contents)
    assert list(cluster.list_volumes()) == VOLUMES[1:]


@pytest.mark.parametrize("old_size, write_offset", [
    (MIB, 3 * MIB - 512), (MIB + 512, MIB + 512), (MIB + 512, MIB + 3584), (MIB + 512, MIB)])
def test_a_resize_adds_zeros_after_a_restore_from_an_older_catalog(make_cluster, old_size, write_offset):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.create_volumes("resized", size=f"{old_size}B")
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    wait_until_restorable(cluster)
    deny_catalog_uploads(cluster, array_id)
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    data = os.urandom(512)
    cluster.write_volume("resized", data, write_offset)
    wait_until_restorable(cluster)
    run_restore(replace_nodes(cluster), "--newest-shards")
    sizes = {name: volume["size_bytes"] for name, volume in cluster.start().list_volumes().items()}
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    if any(cluster.read_volume("resized", 4 * MIB - sizes["resized"], sizes["resized"])):
        pytest.fail(f"the range after size={sizes['resized']} is not zero")
    assert sizes == dict.fromkeys(contents, 1024 * MIB) | {"resized": write_offset + len(data)}
    assert cluster.read_volume("resized", len(data), write_offset) == data


def test_a_restore_from_an_older_catalog_extends_cloned_rolled_back_and_deleted_volumes(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.create_volumes("source", "rolled-back", "deleted", size="1MiB")
    for command in ["snapshot create base source rolled-back", "volume clone source@base clone",
                    "volume rollback rolled-back@base", "volume delete deleted"]:
        cluster.run_cli(*command.split())
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    wait_until_restorable(cluster)
    deny_catalog_uploads(cluster, array_id)
    cluster.run_cli("volume", "undelete", "deleted")
    expected_sizes = {"clone": 2 * MIB, "rolled-back": 3 * MIB, "deleted": 4 * MIB}
    for name, size in expected_sizes.items():
        cluster.run_cli("volume", "resize", name, "--size", "8MiB")
        cluster.write_volume(name, os.urandom(512), size - 512)
    wait_until_restorable(cluster)
    run_restore(replace_nodes(cluster), "--newest-shards")
    cluster.start().run_cli("volume", "undelete", "deleted")
    volumes = cluster.list_volumes()
    assert {name: volumes[name]["size_bytes"] for name in expected_sizes} == expected_sizes
    assert volumes["source"]["size_bytes"] == MIB


def test_a_resize_adds_zeros_after_the_lost_last_block_is_put_back(make_cluster):
    cluster = make_cluster().start({"store.strip_size": "64KiB"})
    array_id = cluster.get_status()["array_id"]
    cluster.create_volumes("resized", size=f"{MIB + 512}B", group="database")
    cluster.create_volumes("other", group="database")
    wait_until_restorable(cluster)
    deny_catalog_uploads(cluster, array_id)
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    with cluster.open_volume("resized") as resized, cluster.open_volume("other") as other:
        resized.pwrite(os.urandom(512), MIB + 1024)
        other.pwrite(os.urandom(MIB), 0)  # Separates the block of `resized` from the segment of the block map.
    wait_until_restorable(cluster)
    cluster.stop()
    paths = sorted(list_objects(cluster, f"{array_id}/strips/"), key=lambda path: path.name.rpartition("+")[2])
    strips = {path: path.read_bytes() for path in paths[:7]}
    for path in strips:
        path.unlink()
    report = run_restore(replace_nodes(cluster), "--newest-shards", "--accept-data-loss")
    assert "resized" in select_volumes(report, "missing")
    cluster.stop()
    for path, data in strips.items():
        path.write_bytes(data)
    size = cluster.start().list_volumes()["resized"]["size_bytes"]
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    assert not any(cluster.read_volume("resized", MIB, size))


def test_a_restore_frees_the_data_of_a_volume_that_an_older_catalog_lacks(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    deny_catalog_uploads(cluster, array_id)
    cluster.create_volumes("unlisted")
    cluster.write_volume("unlisted", os.urandom(16 * MIB))
    wait_until_restorable(cluster)
    run_restore(replace_nodes(cluster), "--newest-shards")
    cluster.start().wait_until_healthy()
    cluster.wait_for_status(lambda status: 0 < status["capacity"]["used_bytes"] < 12 * MIB, "the space is free", 30)
    verify_volumes(cluster, contents)


def test_controllers_wait_for_the_repetition_of_a_failed_restore(make_cluster):
    cluster, _, contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "old")
    write_volumes(cluster)
    array_id = run_restore(replace_nodes(cluster))["array_id"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/"}])  # The test of the bucket passes.
    get_restore_error(cluster, "--hold", "old")
    cluster.set_bucket_denials([])
    for name in CONTROLLERS:
        cluster.start_node(name)
    status = cluster.wait_for_status(lambda status: "has failed, repeat it" in str(status), "status gives the action")
    assert not status["is_serving"]
    run_restore(cluster, "--hold", "old")
    cluster.wait_until_healthy()
    verify_volumes(cluster, contents)


def test_a_restore_that_another_one_overtakes_fails(make_cluster):
    cluster, _, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "first")
    contents = write_volumes(cluster)
    cluster.run_cli("array", "hold", "second")
    prefix = f"{run_restore(replace_nodes(cluster))['array_id']}/roots/"
    cluster.set_bucket_denials(
        [{"access_key_id": "first", "operations": ["PUT"], "prefix": f"{prefix}ffff/", "effect": "hang"}])
    with ThreadPoolExecutor() as executor:
        first_restore = executor.submit(run_restore_command, cluster, "--hold", "first", check=False,
                                        env=make_credentials_environment("first"))
        wait_until(lambda: len(list_objects(cluster, f"{prefix}0000/")) == 2, "the first restore has stored its shards")
        run_restore(cluster, "--hold", "second")
        cluster.set_bucket_denials([])
        assert "another restore" in first_restore.result().stderr
    verify_volumes(cluster.start(), contents)


def test_verify_outlasts_failed_listings(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.set_bucket_denials([{"operations": ["LIST"], "prefix": f"{array_id}/strips/"}])
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run_json, "array", "verify", "--quick")
        wait_until(lambda: "retrying the listing" in cluster.read_log("drive-00"), "a drive's listings have failed")
        cluster.set_bucket_denials([])
        assert verification.result()["is_whole"]


def test_verify_fails_for_a_root_copy_that_cannot_be_repaired(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster, {"injection.object_latency": "100ms"})
    wait_until_restorable(cluster)
    prefix = f"{array_id}/roots/{cluster.list_volumes()[VOLUMES[3]]['shard']:04x}/"
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": prefix}])
    settings = cluster.get_bucket_settings()
    for path in list_objects(cluster, prefix):
        url = f"{settings['endpoint']}/{settings['bucket']}/{path.name.replace('+', '/')}"
        HTTP_OPENER.open(Request(url, method="DELETE"), timeout=10).close()
    assert cluster.get_cli_error("array", "verify", "--quick").endswith(f"missing redundancy: {VOLUMES[3]}\n")


def test_a_restore_from_a_copy_does_not_replace_a_running_array(make_cluster):
    source, _, _ = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, source, {})
    source.run_cli("array", "hold", "nightly")
    copy_bucket(source, backup)
    assert "use --drill" in get_restore_error(backup, "--hold", "nightly", "--accept-data-loss")
    assert run_restore(backup, "--drill", "--hold", "nightly")["is_source_running"]
    source.kill_nodes(*CONTROLLERS)
    assert not run_restore(backup, "--hold", "nightly")["is_drill"]


def test_a_restore_needs_exactly_one_of_drill_and_replace_source(make_cluster):
    """A source that is stopped or unreachable cannot be distinguished from a lost one."""
    source, _, _ = start_filled_cluster(make_cluster)
    drill = start_blank_cluster(make_cluster, source, {"restore_source": get_endpoint_setting(source)})
    source.kill_nodes(*CONTROLLERS)
    for options in [[], ["--drill", "--replace-source"]]:
        result = run_vdarray("array", "restore", "--config", drill.config_path, *options, check=False)
        assert result.returncode > 0 and "--drill" in result.stderr and "--replace-source" in result.stderr
    assert run_restore(drill, "--drill")["is_drill"]


def test_a_restore_by_array_id_warns_of_a_running_sibling_restore(make_cluster):
    sibling, source_id, _ = start_filled_cluster(make_cluster)
    sibling.run_cli("array", "hold", "nightly")
    sibling_id = run_restore(replace_nodes(sibling), "--hold", "nightly")["array_id"]
    sibling.start().wait_until_healthy()
    cluster = start_blank_cluster(make_cluster, sibling, {"object_store": get_endpoint_setting(sibling)})
    assert not run_restore(cluster, "--hold", "nightly", "--array-id", source_id)["is_drill"]
    cluster.start().wait_for_status(lambda status: f"Array {sibling_id}" in str(status["problems"]),
                                    "the running sibling is reported", 30)


def test_nodes_start_without_the_credentials_file_of_an_unneeded_source(make_cluster, tmp_path):
    source, _, contents = start_filled_cluster(make_cluster)
    source.run_cli("array", "hold", "nightly")
    source.stop()
    source.start_node(OBJECT_STORE)
    credentials_path = tmp_path / "source-credentials"
    credentials_path.write_text("[default]\naws_access_key_id = reader\naws_secret_access_key = test-secret\n")
    settings = get_endpoint_setting(source) | {"credentials_file": credentials_path}
    cluster = start_blank_cluster(make_cluster, source, {"restore_source": settings})
    run_restore(cluster, "--hold", "nightly")
    assert not cluster.start().wait_until_healthy()["restore"]["is_source_needed"]
    cluster.stop()
    credentials_path.unlink()
    cluster.start().wait_until_healthy()
    verify_volumes(cluster, contents)


def test_the_source_is_needed_while_a_root_copy_refers_to_it(make_cluster):
    cluster, _, _ = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    array_id = run_restore(replace_nodes(cluster), "--hold", "nightly")["array_id"]
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/roots/0000/"}])
    for name in CONTROLLERS:
        cluster.start_node(name)
    wait_until(lambda: len(list_objects(cluster, f"{array_id}/strips/")) >= 7 * len(VOLUMES), "the strips are copied")
    wait_until_restorable(cluster)
    assert cluster.get_status()["restore"]["is_source_needed"]
    cluster.set_bucket_denials([])
    assert not cluster.wait_until_healthy()["restore"]["is_source_needed"]
