"""`volume export`, which reads only the bucket."""

import fcntl
import json
import os
import random
import re
import shutil

import pytest

from admin_requests import fetch_json
from harness import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, run_command, run_vdarray
from make_array_image import HOLD_NAME, IMAGE_DIRECTORY
from make_damaged_image import LOST_OFFSET
from recovery import SETTINGS, list_objects, replace_nodes, run_restore, wait_until_restorable
from replica import start_replicated_cluster

BLOCK_SIZE = 4 * KIB
VOLUME_SIZE = 32 * MIB + 512


def run_export(cluster, name, *options, config_path=None, **run_options):
    return run_vdarray("volume", "export", name, "image", "--config", config_path or cluster.config_path, "--json",
                       *options, cwd=cluster.scratch_directory, **run_options)


def export_volume(cluster, name, *options, **run_options):
    """Returns the content of the image, and the report."""
    report = json.loads(run_export(cluster, name, "--force", *options, **run_options).stdout)
    return (cluster.scratch_directory / "image").read_bytes(), report


def get_export_error(cluster, name, *options):
    result = run_export(cluster, name, *options, check=False)
    assert result.returncode == 1 and list(cluster.scratch_directory.glob("image*")) == []
    return json.loads(result.stderr.splitlines()[-1])


def write_randomly(cluster, name, content, write_count):
    """Applies writes of whole and partial blocks, and discards, to the volume and to content."""
    with cluster.open_volume(name) as handle:
        for _ in range(write_count):
            length = random.choice([512, BLOCK_SIZE, 5 * KIB, 64 * KIB])
            offset = random.randrange(0, 8 * MIB, 512)
            data = random.choice([os.urandom(length), b"text" * (length // 4), bytes(length)])
            handle.pwrite(data, offset) if any(data) else handle.zero(length, offset)
            content[offset:offset + length] = data


@pytest.mark.parametrize("segment_width", [7, 14])
def test_volumes_snapshots_clones_and_holds_are_exported_without_a_node(make_cluster, segment_width):
    cluster = make_cluster().start(SETTINGS | {"store.segment_width": segment_width})
    cluster.create_volumes("before", "data", "after", "blank", size=VOLUME_SIZE, group="db")
    content = bytearray(VOLUME_SIZE - 512) + os.urandom(512)
    cluster.write_volume("data", content[-512:], VOLUME_SIZE - 512)
    for name in ["before", "after"]:
        cluster.write_volume(name, os.urandom(16 * MIB))
    write_randomly(cluster, "data", content, 300)
    cluster.run_cli("snapshot", "create", "old", "data")
    cluster.run_cli("volume", "clone", "data@old", "clone")
    contents = {"data@old": bytes(content), "clone": content.copy(), "data": content, "blank": bytes(VOLUME_SIZE)}
    for name in ["data", "clone"]:
        write_randomly(cluster, name, contents[name], 200)
    cluster.run_cli("array", "hold", "kept")
    held_content = bytes(content)
    write_randomly(cluster, "data", content, 200)
    cluster.run_cli("volume", "delete", "clone")
    wait_until_restorable(cluster)
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)

    short_config_path = cluster.directory / "bucket.toml"
    lines = cluster.config_path.read_text().splitlines(keepends=True)
    short_config_path.write_text("".join(line for line in lines if line.startswith(("object_store.", "encryption."))))
    for name, expected_content in contents.items():
        image, report = export_volume(cluster, name, config_path=short_config_path)
        assert image == expected_content, name
        assert report["is_deleted"] == (name == "clone")
        assert report["read_bytes"] <= 1.3 * report["data_bytes"] <= 1.3 * 9 * MIB
        assert (cluster.scratch_directory / "image").stat().st_blocks * 512 <= report["data_bytes"] + MIB
    assert export_volume(cluster, "data", "--hold", "kept")[0] == held_content
    assert "--force" in run_export(cluster, "blank", check=False).stderr
    assert (cluster.scratch_directory / "image").read_bytes() == held_content


def test_a_snapshot_of_a_deleted_volume_is_exported_over_an_existing_partial_file(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    cluster.create_volumes("data", size="1MiB")
    content = os.urandom(MIB)
    cluster.write_volume("data", content)
    cluster.run_cli("snapshot", "create", "old", "data")
    cluster.write_volume("data", os.urandom(MIB))
    cluster.run_cli("volume", "delete", "data", "--force")
    wait_until_restorable(cluster)
    assert get_export_error(cluster, "data@absent")["error"].endswith("it has data@old")

    partial_path, link_path = cluster.scratch_directory / "image.partial", cluster.scratch_directory / "link"
    partial_path.write_bytes(b"earlier")
    partial_path.chmod(0o644)
    link_path.hardlink_to(partial_path)
    with partial_path.open("rb") as partial_file:
        fcntl.flock(partial_file, fcntl.LOCK_EX)
        assert "another export" in run_export(cluster, "data", check=False).stderr
    run_export(cluster, "data")
    assert (cluster.scratch_directory / "image").stat().st_mode & 0o777 == 0o600
    assert link_path.read_bytes() == b"earlier"

    image, report = export_volume(cluster, "data@old")
    assert image == content and report["is_deleted"]


def test_parity_replaces_two_objects_and_further_damage_or_a_wrong_key_leaves_no_file(make_cluster):
    cluster = make_cluster().start(SETTINGS | {"store.segment_width": 7})
    cluster.create_volumes("data", size="8MiB")
    content = os.urandom(8 * MIB)
    cluster.write_volume("data", content)
    wait_until_restorable(cluster)
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    error = get_export_error(cluster, "absent")
    assert error["code"] == "not_found" and error["error"].endswith("it has data")

    key_text = cluster.key_path.read_text()
    cluster.key_path.write_text(os.urandom(32).hex())
    assert "wrong key" in get_export_error(cluster, "data")["error"]
    cluster.key_path.write_text(key_text)

    def remove_strips(drive_index):
        cluster.kill_nodes(OBJECT_STORE)
        paths = list_objects(cluster, f"*/strips/{drive_index:04x}/")
        assert paths
        for path in paths:
            path.unlink()
        cluster.start_node(OBJECT_STORE)

    remove_strips(0)
    remove_strips(1)
    assert export_volume(cluster, "data")[0] == content
    (cluster.scratch_directory / "image").unlink()
    remove_strips(2)
    error = get_export_error(cluster, "data")
    assert error["code"] == "data_loss" and "missing or damaged" in error["error"]


def test_a_restored_array_has_its_data_in_an_export_and_in_the_blank_check(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    cluster.create_volumes("data", "blank", size="1MiB")
    content = os.urandom(MIB)
    cluster.write_volume("data", content)
    wait_until_restorable(cluster)
    array_id = run_restore(replace_nodes(cluster))["array_id"]
    # The strips are still only under the prefix of the source.
    assert export_volume(cluster, "data", "--array-id", array_id)[0] == content
    cluster.start()
    for name in ["data", "blank"]:
        assert fetch_json(cluster, f"/v1/volumes/{name}/contents")["is_blank"] == (name == "blank")


def test_a_volume_is_exported_from_the_replica_while_the_first_bucket_is_down(make_cluster):
    cluster, contents = start_replicated_cluster(make_cluster)
    cluster.kill_nodes(*CONTROLLERS, *DRIVES, OBJECT_STORE)
    name, content = contents.popitem()
    assert json.loads(run_export(cluster, name, "--bucket", "replica").stdout)["bucket"] == "replica"
    with (cluster.scratch_directory / "image").open("rb") as image:
        assert image.read(len(content)) == content


def start_image_bucket(make_cluster, image_name):
    cluster = make_cluster(port_block_count=2)
    run_command("tar", "--extract", "--no-same-owner", "--file", IMAGE_DIRECTORY / image_name,
                cwd=cluster.scratch_directory)
    blank_cluster = make_cluster().start()
    blank_cluster.stop()
    shutil.rmtree(blank_cluster.directory / OBJECT_STORE)
    shutil.copytree(cluster.directory / OBJECT_STORE, blank_cluster.directory / OBJECT_STORE)
    blank_cluster.start_node(OBJECT_STORE)
    return blank_cluster, cluster.scratch_directory / "expected"


@pytest.mark.parametrize("version, suffix, options",
                         [("0.1.0", "flushed", []), ("0.5.0", "held", ["--hold", HOLD_NAME])])
def test_the_bucket_of_an_earlier_release_is_exported(make_cluster, version, suffix, options):
    cluster, expected_directory = start_image_bucket(make_cluster, f"array-{version}.tar.xz")
    paths = list(expected_directory.glob(f"*.{suffix}"))
    assert paths
    for path in paths:
        run_export(cluster, path.stem, "--force", *options)
        with (cluster.scratch_directory / "image").open("rb") as image:
            assert image.read(path.stat().st_size) == path.read_bytes(), path.stem


def test_a_block_with_lost_sectors_is_not_exported_as_zeros(make_cluster):
    cluster, _ = start_image_bucket(make_cluster, "damaged-0.5.0.tar.xz")
    # The forced takeover that lost the sectors has left two views without a recorded order.
    timeline_id = max(re.findall(r"--timeline (\w{16})", get_export_error(cluster, "ledger")["error"]))
    error = get_export_error(cluster, "ledger", "--timeline", timeline_id)
    assert f"lost sectors of the block at offset {LOST_OFFSET}" in error["error"]
    image, report = export_volume(cluster, "ledger", "--timeline", timeline_id, "--skip-lost-sectors")
    assert {"offset": LOST_OFFSET, "size_bytes": BLOCK_SIZE} in report["lost_ranges"]
    assert any(image) and not any(image[LOST_OFFSET:LOST_OFFSET + BLOCK_SIZE])
