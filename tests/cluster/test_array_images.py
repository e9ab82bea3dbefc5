"""Arrays that released versions wrote stay readable. make_array_image.py describes the archives."""

import json
import os
import shutil

import nbd
import pytest

from harness import CONTROLLERS, DRIVES, KIB, OBJECT_STORE, run_command, wait_until
from log_identity import erase_log_identity
from make_array_image import HOLD_NAME, IMAGE_DIRECTORY
from make_damaged_image import LOST_OFFSET
from recovery import get_restore_error, run_restore_command
from slot_file import list_local_strips
from test_host_authentication import connect_nvme

IMAGE_PATHS = sorted(IMAGE_DIRECTORY.glob("array-*.tar.xz"))
PLAINTEXT_IMAGE_PATHS = IMAGE_PATHS[:5]  # Before 0.6.0.


@pytest.fixture(params=IMAGE_PATHS, ids=lambda path: path.name)
def image_cluster(request, make_cluster):
    """A stopped array, extracted from an image."""
    cluster = make_cluster(port_block_count=2)
    run_command("tar", "--extract", "--no-same-owner", "--file", request.param, cwd=cluster.scratch_directory)
    for path in cluster.directory.glob("drive-*/log"):
        erase_log_identity(path)  # The array would refuse the extracted logs as copies.
    return cluster


def select_keys(actual, expected):
    """Returns the entries of actual whose keys expected has, because later versions may report more."""
    return {key: actual[key] for key in expected}


def verify_array(cluster, image_cluster, suffix):
    """Compares cluster with the image's catalog and its VOLUME.suffix files, then writes to each volume."""
    expected_directory = image_cluster.scratch_directory / "expected"
    catalog = json.loads((expected_directory / "catalog.json").read_text())
    status = cluster.wait_until_healthy()
    image_id = status["array_id"] if cluster is image_cluster else status["restore"]["source_array_id"]
    assert image_id == catalog["array_id"]
    for host, expected_host in zip(cluster.run_json("host", "list"), catalog["hosts"], strict=True):
        assert select_keys(host, expected_host) == expected_host
    volumes = cluster.list_volumes()
    assert volumes.keys() == catalog["volumes"].keys()
    for name in catalog.get("snapshots", []):
        content = (expected_directory / name).read_bytes()
        assert cluster.read_volume(name, len(content)) == content, name
    if secret := catalog.get("host_secret"):
        with connect_nvme(cluster, secret) as association:
            assert association.authenticated_queue_count == 2
    for name, expected_volume in catalog["volumes"].items():
        assert select_keys(volumes[name], expected_volume) == expected_volume
        content = (expected_directory / f"{name}.{suffix}").read_bytes()
        for controller in CONTROLLERS:
            assert cluster.read_volume(name, len(content), controller=controller) == content, (name, controller)
        data = os.urandom(5 * KIB)
        cluster.write_volume(name, data)
        assert cluster.read_volume(name, len(content), controller=1) == data + content[len(data):], name


def test_image_opens(image_cluster):
    verify_array(image_cluster.start(), image_cluster, "acknowledged")


def test_image_can_be_snapshotted_cloned_and_rolled_back(image_cluster):
    cluster = image_cluster.start()
    for snapshot in cluster.run_json("snapshot", "create", "upgraded", "--all"):
        name = snapshot["volume"]
        content = (cluster.scratch_directory / "expected" / f"{name}.acknowledged").read_bytes()
        cluster.write_volume(name, os.urandom(len(content)))
        cluster.run_cli("volume", "clone", snapshot["name"], f"{name}-clone")
        cluster.run_cli("volume", "rollback", snapshot["name"])
        for export_name in [snapshot["name"], f"{name}-clone", name]:
            assert cluster.read_volume(export_name, len(content)) == content, export_name


def encrypt_array(cluster):
    cluster.stop()
    cluster.start({"encryption.key_file": "encryption.key"})
    cluster.wait_for_status(lambda status: status["encryption"]["state"] == "on", "no plaintext remains")


def test_image_can_be_encrypted_with_a_snapshot(image_cluster):
    image_cluster.start().run_cli("snapshot", "create", "plaintext", "--all")
    encrypt_array(image_cluster)
    verify_array(image_cluster, image_cluster, "acknowledged")
    content = (image_cluster.scratch_directory / "expected/ledger.acknowledged").read_bytes()
    assert image_cluster.read_volume("ledger@plaintext", len(content)) == content


def test_incomplete_block_and_lost_write_of_format_3_survive_a_snapshot_and_encryption(make_cluster):
    cluster = make_cluster()
    image_path = IMAGE_DIRECTORY / "damaged-0.5.0.tar.xz"
    run_command("tar", "--extract", "--no-same-owner", "--file", image_path, cwd=cluster.scratch_directory)
    content = (cluster.scratch_directory / "expected/ledger").read_bytes()

    def verify_export(name):
        assert cluster.read_volume(name, LOST_OFFSET) == content[:LOST_OFFSET]
        with pytest.raises(nbd.Error, match="Input/output error"):
            cluster.read_volume(name, 4 * KIB, LOST_OFFSET)

    cluster.start().run_cli("snapshot", "create", "damaged", "ledger")
    verify_export("ledger")
    cluster.write_volume("ledger", content[LOST_OFFSET:], LOST_OFFSET)
    encrypt_array(cluster)
    verify_export("ledger@damaged")
    assert cluster.read_volume("ledger", len(content)) == content


def test_image_ignores_drives_appended_during_the_upgrade(image_cluster):
    verify_array(image_cluster.start(drive_count=21), image_cluster, "acknowledged")
    assert len(image_cluster.get_status()["drives"]) == 14


def test_image_expands(image_cluster):
    image_cluster.start(drive_count=28).run_cli("array", "expand")
    verify_array(image_cluster, image_cluster, "acknowledged")
    assert len(image_cluster.get_status()["drives"]) == 28


@pytest.mark.parametrize("image_cluster", IMAGE_PATHS[:1], ids=lambda path: path.name, indirect=True)
def test_strip_files_that_are_the_last_copies_move_into_the_slot_file(image_cluster):
    for path in (image_cluster.directory / OBJECT_STORE).glob("*+strips+*"):
        path.unlink()
    verify_array(image_cluster.start(), image_cluster, "acknowledged")
    wait_until(lambda: not any(image_cluster.directory.glob("*/data/*-strips-*")), "no strip file remains")
    # The bucket keeps replaced segments until the next restore point, which the image's flush age delays by a day.
    image_cluster.stop()
    image_cluster.start({"store.flush_age": "200ms"})

    def has_every_strip():
        names = {path.name.replace("+", "-") for path in (image_cluster.directory / OBJECT_STORE).glob("*+strips+*")}
        return names and names == list_local_strips(image_cluster).keys()

    # Collection can replace the segments meanwhile, and leave a drive group without any.
    wait_until(has_every_strip, "the slot files have every strip of the bucket")
    assert image_cluster.run_json("array", "verify")["is_whole"]


def test_image_opens_without_local_disks(image_cluster):
    for name in DRIVES:
        shutil.rmtree(image_cluster.directory / name / "data")
    verify_array(image_cluster.start(), image_cluster, "acknowledged")


@pytest.fixture
def blank_cluster(image_cluster, make_cluster):
    """Blank, running drives, and a copy of the image's bucket."""
    cluster = make_cluster().start()
    cluster.stop()
    for name in [OBJECT_STORE, *DRIVES]:
        shutil.rmtree(cluster.directory / name)
    shutil.copytree(image_cluster.directory / OBJECT_STORE, cluster.directory / OBJECT_STORE)
    if image_cluster.key_path.exists():
        shutil.copy(image_cluster.key_path, cluster.key_path)
    for name in [OBJECT_STORE, *DRIVES]:
        cluster.start_node(name)
    return cluster


def restore_image(image_cluster, blank_cluster, *options):
    has_restore_points = any((image_cluster.directory / OBJECT_STORE).glob("*+points+*"))
    assert ("do not share an instant" in run_restore_command(blank_cluster, *options).stdout) != has_restore_points


# A restore connects to the drive ports in the image's catalog, which can belong to another test.
def test_image_is_restored_from_its_bucket(isolated_network, image_cluster, blank_cluster):
    restore_image(image_cluster, blank_cluster)
    verify_array(blank_cluster.start(), image_cluster, "flushed")


@pytest.mark.parametrize("image_cluster", IMAGE_PATHS[1:], ids=lambda path: path.name, indirect=True)
def test_image_is_restored_from_its_hold(isolated_network, image_cluster, blank_cluster):
    restore_image(image_cluster, blank_cluster, "--hold", HOLD_NAME)
    verify_array(blank_cluster.start(), image_cluster, "held")


def test_a_bucket_of_a_newer_format_is_refused(blank_cluster):
    for path in (blank_cluster.directory / OBJECT_STORE).rglob("*"):
        if path.is_file() and "roots" in str(path):
            content = path.read_bytes()
            path.write_bytes(2 * (b"\xff" + content[1:len(content) // 2]))
    error = get_restore_error(blank_cluster)
    assert "has format version 255, and this release reads" in error
