"""Which restore point a restore or a verification selects, and what it claims about it."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request

import pytest

from harness import CONTROLLERS, HTTP_OPENER, MIB, OBJECT_STORE, make_credentials_environment, run_vdarray, wait_until
from recovery import (
    VOLUMES, copy_bucket, get_endpoint_setting, get_qualified_name, get_restore_error, list_objects, replace_nodes,
    run_restore, run_restore_command, select_volumes, set_config_values, start_blank_cluster, start_filled_cluster,
    verify_bucket, verify_volumes, wait_until_restorable, write_volumes,
)


def get_verification_error(cluster, hold_name):
    return cluster.get_cli_error("array", "verify", "--bucket-only", "--quick", "--hold", hold_name)


def test_a_copy_without_the_last_hold_fails_and_keeps_the_earlier_one(make_cluster):
    source, array_id, contents = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, {})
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
    backup = start_blank_cluster(make_cluster, {})
    first_name = source.run_json("array", "hold", "nightly")["qualified_name"]
    copy_bucket(source, backup)
    source.run_cli("array", "release", "nightly")
    source.run_cli("array", "hold", "nightly", env={"HOME": str(tmp_path)})  # As another user.
    assert verify_bucket(backup, "--hold", first_name)["is_whole"]
    assert "--hold nightly@TIME" in get_verification_error(backup, "nightly")
    assert first_name in get_verification_error(backup, get_qualified_name(source, "nightly"))


def test_a_restore_takes_a_shard_without_a_root_copy_from_the_last_hold(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "nightly")
    shard = cluster.list_volumes()[VOLUMES[3]]["shard"]
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/{shard:04x}/"):
        path.unlink()
    assert not verify_bucket(replace_nodes(cluster))["is_whole"]
    assert f"root copy of shard {shard}" in run_restore_command(cluster).stderr
    verify_volumes(cluster.start(), contents)


@pytest.mark.parametrize("shard_name", ["0003", "ffff"])
def test_a_restore_refuses_older_root_copies_if_a_later_held_root_is_corrupt(make_cluster, shard_name):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "first")  # Keeps the segments of old_roots.
    wait_until_restorable(cluster)
    cluster.stop()
    old_roots = {path: path.read_bytes() for path in list_objects(cluster, f"{array_id}/roots/")}
    write_volumes(cluster.start())
    cluster.run_cli("array", "hold", "nightly")
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/"):
        path.unlink()
    for path, data in old_roots.items():
        path.write_bytes(data)
    for path in list_objects(cluster, f"{array_id}/holds/*/{shard_name}/"):
        path.write_bytes(bytes(path.stat().st_size))
    assert f"{array_id}/holds/" in get_restore_error(replace_nodes(cluster))
    assert not verify_bucket(cluster)["is_whole"]
    assert select_volumes(run_restore(cluster, "--accept-data-loss"), "complete") == VOLUMES
    (volume,) = [name for name, entry in cluster.start().list_volumes().items() if entry["shard"] == 3]
    verify_volumes(cluster, {volume: contents[volume]})


def test_a_restore_names_a_later_hold_that_a_restart_separates_from_the_root_copies(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.stop()
    old_roots = {path: path.read_bytes() for path in list_objects(cluster, f"{array_id}/roots/")}
    contents = write_volumes(cluster.start())
    hold_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/roots/"):
        path.unlink()
    for path, data in old_roots.items():
        path.write_bytes(data)
    replace_nodes(cluster)
    assert hold_name in run_restore_command(cluster).stderr
    verify_volumes(cluster.start(), contents)


def test_a_restore_prefers_the_hold_of_a_backup_without_root_copies_to_an_older_bucket(make_cluster):
    backup, array_id, _ = start_filled_cluster(make_cluster)
    cluster = start_blank_cluster(make_cluster, {"restore_source": get_endpoint_setting(backup)})
    wait_until_restorable(backup)
    copy_bucket(backup, cluster)
    contents = write_volumes(backup)
    backup.run_cli("array", "hold", "nightly")
    backup.stop()
    for path in list_objects(backup, f"{array_id}/roots/"):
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
    backup = start_blank_cluster(make_cluster, {})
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
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/holds/{1:016x}/ffff/"}])
    assert "still pending" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "500ms")
    wait_until(lambda: len(list_objects(cluster, f"{array_id}/holds/")) >= len(VOLUMES), "every shard has the hold")
    contents = write_volumes(cluster)
    hold = cluster.run_json("array", "hold", "nightly", "--timeout", "60s")
    wait_until(lambda: cluster.run_json("array", "holds") == [hold], "the pending hold is released")
    run_restore(replace_nodes(cluster), "--hold", "nightly")
    verify_volumes(cluster.start(), contents)


def test_a_deleted_volume_is_not_restored_as_zeros_from_an_older_catalog(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/roots/ffff/"}])
    cluster.run_cli("volume", "delete", VOLUMES[0], "--force")
    del contents[VOLUMES[0]]
    wait_until_restorable(cluster)
    assert select_volumes(run_restore(replace_nodes(cluster)), "complete") == VOLUMES[1:]
    verify_volumes(cluster.start(), contents)
    assert list(cluster.list_volumes()) == VOLUMES[1:]


@pytest.mark.parametrize("old_size, write_offset", [
    (MIB, 3 * MIB - 512), (MIB + 512, MIB + 512), (MIB + 512, MIB + 3584), (MIB + 512, MIB)])
def test_a_resize_adds_zeros_after_a_restore_from_an_older_catalog(make_cluster, old_size, write_offset):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.create_volumes("resized", size=f"{old_size}B")
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    wait_until_restorable(cluster)
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/roots/ffff/"}])
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    data = os.urandom(512)
    cluster.write_volume("resized", data, write_offset)
    wait_until_restorable(cluster)
    run_restore(replace_nodes(cluster))
    sizes = {name: volume["size_bytes"] for name, volume in cluster.start().list_volumes().items()}
    cluster.run_cli("volume", "resize", "resized", "--size", "4MiB")
    if any(cluster.read_volume("resized", 4 * MIB - sizes["resized"], sizes["resized"])):
        pytest.fail(f"the range after size={sizes['resized']} is not zero")
    assert sizes == dict.fromkeys(contents, 1024 * MIB) | {"resized": write_offset + len(data)}
    assert cluster.read_volume("resized", len(data), write_offset) == data


def test_a_restore_frees_the_data_of_a_volume_that_an_older_catalog_lacks(make_cluster):
    cluster, array_id, contents = start_filled_cluster(make_cluster)
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the catalog is copied")
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": f"{array_id}/roots/ffff/"}])
    cluster.create_volumes("unlisted")
    cluster.write_volume("unlisted", os.urandom(16 * MIB))
    wait_until_restorable(cluster)
    run_restore(replace_nodes(cluster))
    cluster.start().wait_until_healthy()
    cluster.wait_for_status(lambda status: 0 < status["capacity"]["used_bytes"] < 12 * MIB, "the space is free", 30)
    verify_volumes(cluster, contents)


def test_controllers_wait_for_the_repetition_of_a_failed_restore(make_cluster):
    cluster, _, contents = start_filled_cluster(make_cluster)
    cluster.run_cli("array", "hold", "old")
    write_volumes(cluster)
    run_restore(replace_nodes(cluster))
    cluster.set_bucket_denials([{"operations": ["PUT"]}])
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
    backup = start_blank_cluster(make_cluster, {})
    source.run_cli("array", "hold", "nightly")
    copy_bucket(source, backup)
    assert "use --drill" in get_restore_error(backup, "--hold", "nightly", "--accept-data-loss")
    assert run_restore(backup, "--drill", "--hold", "nightly")["is_source_running"]
    source.kill_nodes(*CONTROLLERS)
    assert not run_restore(backup, "--hold", "nightly")["is_drill"]


def test_a_restore_needs_exactly_one_of_drill_and_replace_source(make_cluster):
    """A source that is stopped or unreachable cannot be distinguished from a lost one."""
    source, _, _ = start_filled_cluster(make_cluster)
    drill = start_blank_cluster(make_cluster, {"restore_source": get_endpoint_setting(source)})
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
    cluster = start_blank_cluster(make_cluster, {"object_store": get_endpoint_setting(sibling)})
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
    cluster = start_blank_cluster(make_cluster, {"restore_source": settings})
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
