"""No stored byte is plaintext, the key and the secret rotate under load, and a wrong key changes nothing."""

import hashlib
import os
import random
import time
from pathlib import Path

import pytest

from admin_requests import send_request
from checked_load import run_checked_load, wait_until_balanced
from harness import CONTROLLERS, DRIVES, KIB, MIB, OBJECT_STORE, run_command, wait_until
from node_config import read_config, write_config
from recovery import SETTINGS, get_problem_text, get_restore_error, list_objects, replace_nodes, run_restore
from test_array_images import PLAINTEXT_IMAGE_PATHS, image_cluster, verify_array  # noqa: F401

CARD_NUMBER = b"4539578763621486"


def make_card_data(size):
    """Each sector starts with the card number. Every other 64 KiB compresses."""
    fillers = (os.urandom(512) if offset // (64 * KIB) % 2 else bytes(512) for offset in range(0, size, 512))
    return b"".join((CARD_NUMBER + filler)[:512] for filler in fillers)


def write_in_every_shape(cluster, volume, data, controller):
    sizes = random.Random(1)
    with cluster.open_volume(volume, controller) as handle:
        offset = 0
        while piece := data[offset:offset + sizes.choice([512, 4 * KIB, 8 * KIB, 100 * KIB])]:
            handle.pwrite(piece, offset)
            offset += len(piece)


def find_plaintext(cluster, pattern=CARD_NUMBER):
    """Returns the kinds of the array's files that contain pattern: log, data, object-store or any other name."""
    result = run_command("grep", "--recursive", "--files-with-matches", "--fixed-strings", "--no-messages",
                         pattern.decode(), cluster.directory, check=False, env=os.environ | {"LC_ALL": "C"})
    paths = [Path(line).relative_to(cluster.directory) for line in result.stdout.splitlines()]
    return {path.parts[1 if path.parts[0] in DRIVES else 0] for path in paths}


def generate_secret():
    return os.urandom(32).hex() + "\n"


def get_key_id(key):
    return hashlib.sha256(key.encode()).hexdigest()[:16]


def get_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def get_exit_message(cluster, name):
    cluster.run_cli("cluster", "start-node", name, check=False)
    cluster.wait_for_exit(name)
    return cluster.read_log(name).splitlines()[-1]


def test_card_numbers_are_in_no_file_and_need_the_key(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    key = cluster.key_path.read_text()
    assert cluster.key_path.stat().st_mode & 0o077 == 0
    cluster.create_volumes("cards")
    data = make_card_data(2 * MIB)
    for controller in CONTROLLERS:
        write_in_every_shape(cluster, "cards", data, controller)
    cluster.run_cli("snapshot", "create", "first", "cards")
    cluster.run_cli("volume", "clone", "cards@first", "clone")
    cluster.write_volume("clone", data[MIB - 512:MIB])
    cluster.run_cli("array", "hold", "flushed")
    assert list_objects(cluster, cluster.get_status()["array_id"] + "/strips/")
    assert find_plaintext(cluster) == set()
    assert find_plaintext(cluster, key.strip().encode()) == {"encryption.key"}
    encryption = cluster.get_status()["encryption"]
    assert (encryption["state"], encryption["plaintext_bytes"], encryption["key_id"]) == ("on", 0, get_key_id(key))

    cluster.kill_nodes("controller-0", "drive-00")
    cluster.key_path.unlink()
    cluster.start_node("drive-00")
    cluster.wait_for_status(lambda status: "controller-1 could not restart" in get_problem_text(status), "it is shown")
    assert "encryption.key" in get_exit_message(cluster, "controller-0")
    assert "No such file" in cluster.get_cli_error("cluster", "up") and not cluster.key_path.exists()
    assert cluster.read_volume("cards", len(data), controller=1) == data
    epochs = get_epochs(cluster)
    cluster.key_path.write_text(generate_secret())
    wrong_key_message = f"wrong key: the array is encrypted with key {get_key_id(key)}"
    assert wrong_key_message in get_exit_message(cluster, "controller-0")
    assert get_epochs(cluster) == epochs

    # The takeover of a controller with the wrong key must not even raise an epoch.
    cluster.kill_nodes("controller-1")
    catalog_region = slice(8 * KIB, 4112 * KIB)
    log_path = Path(cluster.get_node("drive-01")["log_path"])
    time.sleep(0.5)
    stored_catalog = log_path.read_bytes()[catalog_region]
    assert wrong_key_message in get_exit_message(cluster, "controller-0")
    assert log_path.read_bytes()[catalog_region] == stored_catalog

    objects = list_objects(replace_nodes(cluster))
    assert wrong_key_message in get_restore_error(cluster)
    assert wrong_key_message in cluster.get_cli_error("array", "verify", "--bucket-only")
    config = read_config(cluster)
    write_config(cluster.config_path, config | {"encryption": {}})
    assert "nor encryption.key_command is set" in get_restore_error(cluster)
    assert list_objects(cluster) == objects
    write_config(cluster.config_path, config)
    cluster.key_path.write_text(key)
    run_restore(cluster, "--hold", "flushed")
    assert cluster.start().read_volume("cards", len(data)) == data
    assert cluster.read_volume("clone", len(data)) == data[MIB - 512:MIB] + data[512:]


def test_the_key_and_the_secret_rotate_under_load(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    secret_path = cluster.directory / "array.secret"
    old_key, old_secret, new_key = cluster.key_path.read_text(), secret_path.read_text(), generate_secret()
    cluster.create_volumes("cards")
    data = make_card_data(MIB)
    cluster.write_volume("cards", data)
    cluster.run_cli("array", "hold", "earlier")
    assert "already uses the secret" in cluster.get_cli_error("array", "rotate-secret")
    wait_until_balanced(cluster)
    with run_checked_load(cluster) as load:
        epochs = get_epochs(cluster)
        cluster.key_path.write_text(old_key + new_key)
        assert cluster.run_json("array", "rotate-key")["key_id"] == get_key_id(new_key)
        cluster.key_path.write_text(new_key)

        cluster.kill_nodes("drive-03", "drive-10")
        secret_path.write_text("short")
        assert "cannot load its secret" in cluster.get_cli_error("array", "rotate-secret")
        secret_path.write_text(generate_secret())
        cluster.start_node("drive-10")  # It is refused until the others have loaded the secret.
        cluster.wait_for_status(lambda status: status["drives"][3]["state"] == "down", "drive-03 is down")
        assert cluster.run_json("array", "rotate-secret")["skipped_nodes"] == ["drive-03"]
        cluster.start_node("drive-03")
        load.wait_for_seconds(3)
        cluster.wait_until_healthy()
        assert get_epochs(cluster) == epochs

    cluster.kill_nodes("drive-03")
    secret_path.write_text(old_secret)
    cluster.start_node("drive-03")
    cluster.wait_for_status(lambda status: "wrong array secret" in get_problem_text(status), "it is refused")

    replace_nodes(cluster)
    cluster.key_path.write_text(old_key)
    assert get_key_id(new_key) in get_restore_error(cluster)
    assert get_key_id(new_key) in get_restore_error(cluster, "--hold", "earlier")
    run_restore(cluster, "--hold", "earlier", "--accept-retired-key")
    cluster.key_path.write_text(new_key)
    run_restore(cluster, "--hold", "earlier")
    assert cluster.start().read_volume("cards", len(data)) == data


def test_drives_are_added_after_a_rotation_of_the_secret(make_cluster):
    cluster = make_cluster().start(drive_count=7)
    (cluster.directory / "array.secret").write_text(generate_secret())
    cluster.run_cli("array", "rotate-secret")
    cluster.start(drive_count=14).run_cli("array", "expand")
    assert len(cluster.wait_until_healthy()["drives"]) == 14


def test_a_lost_key_is_replaced_while_one_controller_runs(cluster):
    cluster.create_volumes("cards")
    data = make_card_data(MIB)
    cluster.write_volume("cards", data)
    assert send_request(cluster, "POST", "/v1/array/rotate-key", {})[0] == 409
    cluster.kill_nodes("controller-0")
    cluster.key_path.write_text(generate_secret())
    assert "controller-0 does not respond" in cluster.get_cli_error("array", "rotate-key")
    cluster.run_cli("array", "rotate-key", "--force")
    cluster.stop()
    assert cluster.start().read_volume("cards", len(data)) == data


@pytest.mark.parametrize("image_cluster", PLAINTEXT_IMAGE_PATHS, ids=lambda path: path.name, indirect=True)
def test_a_released_array_is_encrypted_without_rewriting_its_data(image_cluster):  # noqa: F811
    cluster = image_cluster.start(SETTINGS | {"preallocation.local_disk": "16MiB"})
    volumes = ["cards", "discarded", "only-in-snapshot"]
    cluster.create_volumes(*volumes)
    data = make_card_data(2 * MIB)
    for volume in volumes:
        cluster.write_volume(volume, data)
    cluster.run_cli("array", "hold", "earlier")
    hold_names = [hold["name"] for hold in cluster.get_status()["holds"]]  # Most images have one already.
    cluster.run_cli("snapshot", "create", "first", "only-in-snapshot")
    for volume in volumes[1:]:
        with cluster.open_volume(volume) as handle:
            handle.trim(len(data), 0)
    assert find_plaintext(cluster) == {"log", "data", OBJECT_STORE}
    encryption = cluster.get_status()["encryption"]
    assert encryption["state"] == "off" and encryption["plaintext_bytes"] > len(data)

    cluster.kill_nodes("controller-1")
    cluster.start({"encryption.key_file": "encryption.key"})
    cluster.wait_for_status(lambda status: "controller-0 has no key" in get_problem_text(status), "it is reported")
    cluster.kill_nodes("controller-0")
    cluster.start()
    cluster.write_volume("cards", data[:MIB])
    status = cluster.wait_for_status(lambda status: status["encryption"]["plaintext_bytes"] == 0, "none is left")
    assert status["encryption"]["plaintext_holds"] == hold_names
    assert find_plaintext(cluster) == {OBJECT_STORE}
    for name in hold_names:
        cluster.run_cli("array", "release", name)
    wait_until(lambda: not find_plaintext(cluster), "the objects of the hold are deleted", interval=0.5)

    assert cluster.read_volume("cards", len(data)) == cluster.read_volume("only-in-snapshot@first", len(data)) == data
    for volume in volumes:
        cluster.run_cli("volume", "delete", volume, "--force")
    verify_array(cluster, cluster, "acknowledged")
