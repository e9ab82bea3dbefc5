"""A restore takes its key and its revoked tokens from the catalogs that descend from the restored state."""

import shutil

from harness import run_command
from recovery import (
    copy_bucket, get_endpoint_setting, get_restore_error, list_objects, replace_nodes, run_restore, set_config_values,
    start_blank_cluster, start_filled_cluster, verify_volumes, write_volumes,
)
from test_encryption import generate_secret, get_key_id


def append_key(cluster):
    key = generate_secret()
    cluster.key_path.write_text(cluster.key_path.read_text() + key)
    return key


def rotate_key(cluster):
    """Leaves only the new key in the key file, and returns it."""
    key = append_key(cluster)
    cluster.run_cli("array", "rotate-key")
    cluster.key_path.write_text(key)
    return key


def test_a_rotation_skips_an_unused_key_before_the_last_one(cluster):
    unused_id = get_key_id(append_key(cluster))
    cluster.wait_for_status(lambda status: status["encryption"]["newest_key_ids"] == 2 * [unused_id], "it is read")
    assert get_key_id(rotate_key(cluster)) == cluster.get_status()["encryption"]["key_id"]


def test_a_hold_in_a_backup_gets_the_key_and_the_revocations_of_the_other_bucket(make_cluster):
    cluster, _, contents = start_filled_cluster(make_cluster)
    backup = start_blank_cluster(make_cluster, cluster, {})
    for name in ["kept", "revoked"]:
        cluster.run_cli("token", "create", name, "--role", "administrator")
    hold_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    copy_bucket(cluster, backup)
    cluster.run_cli("array", "release", "nightly")
    cluster.run_cli("token", "revoke", "revoked")
    rotate_key(cluster)
    set_config_values(cluster, "restore_source", get_endpoint_setting(backup))
    report = run_restore(replace_nodes(cluster), "--hold", hold_name)
    assert (report["source_bucket"], report["tokens"]) == ("restore_source", ["kept"])
    verify_volumes(cluster.start(), contents)


def test_a_fork_gets_neither_the_keys_nor_the_revocations_of_another_fork(make_cluster):
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    cluster.stop()
    saved_directory = cluster.scratch_directory / "saved"
    run_command("cp", "--archive", cluster.directory, saved_directory)
    fork_key = rotate_key(cluster.start())
    cluster.run_cli("token", "create", "kept", "--role", "administrator")
    contents = write_volumes(cluster)
    hold_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    cluster.stop()
    fork_objects = {path: path.read_bytes() for path in list_objects(cluster, f"{array_id}/")}

    shutil.rmtree(cluster.directory)
    saved_directory.rename(cluster.directory)
    assert "are copies" in cluster.get_cli_error("cluster", "up")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")
    cluster.wait_until_healthy()
    for _ in range(3):  # Its catalog then has the higher version and more data keys.
        rotate_key(cluster)
    cluster.stop()
    cluster.start().run_cli("array", "hold", "later")
    cluster.stop()
    for path, data in fork_objects.items():
        path.write_bytes(data)

    assert get_key_id(fork_key) in get_restore_error(replace_nodes(cluster), "--hold", hold_name)
    cluster.key_path.write_text(fork_key)
    assert run_restore(cluster, "--hold", hold_name)["tokens"] == ["kept"]
    verify_volumes(cluster.start(), contents)
