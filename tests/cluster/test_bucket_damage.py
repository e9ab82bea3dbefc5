"""A bucket that is rolled back, thinned, emptied or wrong destroys nothing, is reported, and is repaired."""

import contextlib
import json
import random
import shutil
import socket
import subprocess

import nbd
import pytest

from harness import BINARY, CONTROLLERS, DRIVES, MIB, OBJECT_STORE, run_command, wait_until
from slot_file import list_local_strips, overwrite_strip

VOLUMES = [f"vol{index}" for index in range(8)]


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    cluster.create_volumes(*VOLUMES, size="16MiB")
    write_generation(cluster, 0)
    return cluster


def make_data(volume, generation):
    return random.Random(f"{volume}-{generation}").randbytes(MIB)


def write_generation(cluster, generation, volumes=VOLUMES, controller=0):
    for volume in volumes:
        cluster.write_volume(volume, make_data(volume, generation), generation * MIB, controller)
    cluster.wait_until_flushed()


def check_generations(cluster, generation_count):
    for volume in VOLUMES:
        expected = b"".join(make_data(volume, generation) for generation in range(generation_count))
        assert cluster.read_volume(volume, len(expected)) == expected, volume


def get_bucket_directory(cluster):
    return cluster.directory / cluster.get_node(OBJECT_STORE)["data_directory"]


def list_strip_objects(directory):
    return {path.name.replace("+", "-") for path in directory.glob("*+strips+*")}


def read_objects(directory):
    return {path.name: path.read_bytes() for path in directory.glob("*+*")}


def copy_bucket(cluster):
    with stop_object_store(cluster) as directory:
        return read_objects(directory)


def replace_objects(directory, objects):
    for path in directory.glob("*+*"):
        path.unlink()
    for name, data in objects.items():
        (directory / name).write_bytes(data)


@contextlib.contextmanager
def stop_object_store(cluster):
    cluster.kill_nodes(OBJECT_STORE)
    yield get_bucket_directory(cluster)
    cluster.start_node(OBJECT_STORE)


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_other_bucket(cluster, objects):
    """Yields the directory of a second stand-in. Nodes that start in the meantime use its endpoint."""
    directory = cluster.scratch_directory / "other-bucket"
    directory.mkdir(mode=0o700)
    replace_objects(directory, objects)
    port = cluster.base_port + 99
    config_text = cluster.config_path.read_text()
    arguments = ["object-store", "--config", cluster.config_path, "--data-directory", directory, "--port", str(port)]
    with subprocess.Popen([BINARY, *arguments]) as server:
        try:
            wait_until(lambda: is_listening(port), "the second stand-in listens")
            endpoint = cluster.get_bucket_settings()["endpoint"]
            cluster.config_path.write_text(config_text.replace(endpoint, f"http://127.0.0.1:{port}"))
            yield directory
        finally:
            cluster.config_path.write_text(config_text)
            server.kill()


def restart_nodes(cluster, *names, wipe=False):
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name, wipe=wipe)


def wait_for_problem(cluster, *fragments):
    def has_problem(status):
        descriptions = (problem["description"] for problem in status["problems"])
        return any(all(fragment in description for fragment in fragments) for description in descriptions)

    status = cluster.wait_for_status(has_problem, f"a problem mentions {fragments}", timeout=30)
    assert status["health"] != "healthy"
    return status


def wait_until_repaired(cluster, directory=None):
    """Waits until the bucket has every local strip, and a root copy of every shard and of the catalog."""
    directory = directory or get_bucket_directory(cluster)

    def is_repaired(status):
        shards = {path.name.split("+")[2] for path in directory.glob("*+roots+*")}
        has_strips = list_local_strips(cluster).keys() <= list_strip_objects(directory)
        return status["health"] == "healthy" and has_strips and len(shards) == len(status["shards"]) + 1

    cluster.wait_for_status(is_repaired, "the bucket is repaired", timeout=40)


def check_data_without_local_disks(cluster, generation_count):
    cluster.stop()
    for path in list_local_strips(cluster).values():
        path.unlink()
    cluster.start()
    check_generations(cluster, generation_count)


def test_rolled_back_bucket_is_repaired_despite_a_controller_restart(cluster):
    old_objects = copy_bucket(cluster)
    write_generation(cluster, 1)
    with stop_object_store(cluster) as directory:
        replace_objects(directory, old_objects)
    restart_nodes(cluster, "controller-1")
    wait_until_repaired(cluster)
    check_generations(cluster, 2)
    check_data_without_local_disks(cluster, 2)


@pytest.mark.parametrize("pattern, step", [("*+*", 1), ("*+strips+*", 1), ("*+strips+*", 3), ("*+roots+*", 1)])
def test_lost_objects_return_without_a_restart(cluster, pattern, step):
    with stop_object_store(cluster) as directory:
        for path in sorted(directory.glob(pattern))[::step]:
            path.unlink()
    wait_until_repaired(cluster)
    check_data_without_local_disks(cluster, 1)


def test_bucket_emptied_while_the_array_is_down_is_repaired_with_two_blank_drives(cluster):
    cluster.stop()
    replace_objects(get_bucket_directory(cluster), {})
    for name in DRIVES[:2]:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start()
    wait_until_repaired(cluster)
    assert cluster.run_json("array", "verify")["is_whole"]
    check_data_without_local_disks(cluster, 1)


def test_status_names_the_volumes_while_lost_objects_cannot_be_uploaded(cluster):
    cluster.pause_nodes(*DRIVES[:2])
    with stop_object_store(cluster) as directory:
        for path in directory.glob("*+strips+000[01]+*"):
            path.unlink()
    cluster.set_bucket_denials([{"operations": ["PUT"], "prefix": cluster.get_status()["array_id"] + "/strips/"}])
    cluster.resume_nodes(*DRIVES[:2])
    status = wait_for_problem(cluster, "live strips are not in the bucket", "vol0")
    assert "vol0" in status["redundancy"]["degraded_volumes"]
    status = cluster.wait_for_status(lambda status: all(drive["can_stop"] for drive in status["drives"]), "all rejoin")
    needed_drive = next(drive for drive in status["drives"] if drive["replacement_obstacle"])
    assert "last copies" in cluster.get_cli_error("drive", "replace", needed_drive["name"])
    assert cluster.get_metrics("controller-0")["vdarray_array_absent_objects"] > 0
    cluster.set_bucket_denials([])
    wait_until_repaired(cluster)


@pytest.mark.parametrize("name", ["drive-03", "controller-0"])
@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_node_at_another_bucket_stores_nothing_there_and_is_named(cluster, name, is_copy):
    objects = copy_bucket(cluster) if is_copy else {}
    # A copy is stale once the array has changed the original.
    tokens = {key: data for key, data in objects.items() if "+tokens+" in key}
    directory = get_bucket_directory(cluster)
    wait_until(lambda: all((directory / key).read_bytes() != data for key, data in tokens.items()), "the tokens change")
    with run_other_bucket(cluster, objects) as other_directory:
        restart_nodes(cluster, name, wipe=name in DRIVES)
        status = wait_for_problem(cluster, name, "is not the array's")
        assert status["redundancy"]["wrong_bucket_nodes"] == [name]
        write_generation(cluster, 1, controller=1)
        assert "some drives reach the array's bucket" in cluster.get_cli_error("array", "adopt-bucket")
        assert read_objects(other_directory) == objects
    restart_nodes(cluster, name)
    wait_until_repaired(cluster)
    check_data_without_local_disks(cluster, 2)


def test_array_at_another_empty_bucket_stores_nothing_until_it_is_adopted(cluster):
    with run_other_bucket(cluster, {}) as other_directory:
        restart_nodes(cluster, *DRIVES, *CONTROLLERS)
        status = wait_for_problem(cluster, "is not the array's")
        assert any("`vdarray array adopt-bucket`" in problem["action"] for problem in status["problems"])
        assert read_objects(other_directory) == {}
        assert cluster.run_json("array", "adopt-bucket") == {"holds_in_previous_bucket": []}
        wait_until_repaired(cluster, other_directory)
        check_generations(cluster, 1)


def test_empty_bucket_is_not_adopted_if_the_local_disks_cannot_fill_it(cluster):
    with run_other_bucket(cluster, {}) as other_directory:
        cluster.kill_nodes(*DRIVES, *CONTROLLERS)
        for name in DRIVES + CONTROLLERS:
            if name in DRIVES:
                shutil.rmtree(cluster.directory / cluster.get_node(name)["data_directory"])
            cluster.start_node(name)
        wait_for_problem(cluster, "is not the array's")
        assert "local disks" in cluster.get_cli_error("array", "adopt-bucket")
        assert read_objects(other_directory) == {}
    restart_nodes(cluster, *DRIVES, *CONTROLLERS)
    wait_until_repaired(cluster)
    check_generations(cluster, 1)


def flip_bit(strip):
    overwrite_strip(strip, bytes([strip.read_bytes()[0] ^ 1]))


def test_verify_repairs_damage_that_no_listing_shows(cluster):
    assert "Every live segment is whole" in cluster.run_cli("array", "verify", "--quick").stdout
    with stop_object_store(cluster) as directory:
        path = max(directory.glob("*+strips+*"), key=lambda path: path.stat().st_size)
        file_path = list_local_strips(cluster)[path.name.replace("+", "-")]
        expected = path.read_bytes()
        flip_bit(path)
        flip_bit(file_path)
    result = cluster.run_json("array", "verify")
    assert result["is_whole"] and result["repaired_copy_count"] == 2
    assert path.read_bytes() == file_path.read_bytes() == expected

    cluster.kill_nodes("drive-05")
    result = cluster.run_cli("array", "verify", check=False)
    assert result.returncode == 1 and "drive-05 was not verified" in result.stdout
    assert "the verification is incomplete, so repeat it: drive-05" in result.stderr


def destroy_new_segment(cluster, volume):
    """Removes both copies of 3 strips of a segment that holds only blocks of volume, and returns the objects."""
    old_names = list_strip_objects(get_bucket_directory(cluster))
    cluster.write_volume(volume, random.Random(1).randbytes(15 * MIB), MIB)
    cluster.wait_until_flushed()
    new_names = list_strip_objects(get_bucket_directory(cluster)) - old_names
    # A merge of the block map moves its pages out of the new segments.
    for _ in range(13):
        write_generation(cluster, 0, [volume])
    with stop_object_store(cluster) as directory:
        files = list_local_strips(cluster)
        largest = max(new_names & files.keys(), key=lambda name: files[name].size)
        shard, segment = largest.split("-", 4)[3:]
        objects = {path.name: path.read_bytes() for path in sorted(directory.glob(f"*+{shard}+{segment}"))[:3]}
        for name in objects:
            (directory / name).unlink()
            files[name.replace("+", "-")].unlink()
    return objects


@pytest.mark.parametrize("remedy", ["objects", "overwrite"])
def test_unreadable_data_is_reported_by_volume_until_it_is_replaced(cluster, remedy):
    objects = destroy_new_segment(cluster, "vol2")
    wait_for_problem(cluster, "data is unreadable", "vol2")
    result = cluster.run_cli("array", "verify", "--json", check=False)
    assert result.returncode == 1 and "vol2" in result.stderr
    assert json.loads(result.stdout)["redundancy"]["unreadable_volumes"] == ["vol2"]
    assert cluster.get_metrics("controller-1", cluster.get_token())['vdarray_volume_unreadable{volume="vol2"}'] == 1
    public_metrics = cluster.get_metrics("controller-1")
    assert public_metrics["vdarray_volume_unreadable"] == 1
    assert not any("vol2" in series for series in public_metrics)
    with pytest.raises(nbd.Error):
        cluster.read_volume("vol2", 16 * MIB)

    if remedy == "objects":
        with stop_object_store(cluster) as directory:
            name, data = objects.popitem()
            (directory / name).write_bytes(data)
    else:
        cluster.write_volume("vol2", random.Random(1).randbytes(15 * MIB), MIB)
    cluster.wait_until_healthy()
    assert cluster.read_volume("vol2", 15 * MIB, MIB) == random.Random(1).randbytes(15 * MIB)
    assert cluster.run_json("array", "verify")["is_whole"]


@pytest.mark.parametrize("drives", [DRIVES, DRIVES[7:]], ids=["all_drives", "one_drive_group"])
def test_old_copies_of_drives_serve_nothing_and_delete_nothing(cluster, drives):
    names = drives + CONTROLLERS

    def exchange_drive_directories():
        for name in drives:
            spare_path = (cluster.directory / name).rename(cluster.scratch_directory / "spare")
            (cluster.scratch_directory / name).rename(cluster.directory / name)
            spare_path.rename(cluster.scratch_directory / name)

    cluster.stop()
    for name in drives:
        run_command("cp", "-a", "--sparse=always", cluster.directory / name, cluster.scratch_directory)
    cluster.start()
    write_generation(cluster, 1)
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the roots are copied")
    cluster.kill_nodes(*names)
    object_names = list_strip_objects(get_bucket_directory(cluster))
    exchange_drive_directories()
    for name in names:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: all("serving nothing" in cluster.read_log(name) for name in CONTROLLERS),
                            "both controllers refuse the drives", timeout=30)
    assert wait_for_problem(cluster, "the bucket holds newer data than the log devices")["health"] == "stalled"
    for name in CONTROLLERS:
        wait_until(lambda: not is_listening(cluster.get_node(name)["nbd_port"]), f"{name} closes its NBD port")
    assert list_strip_objects(get_bucket_directory(cluster)) == object_names

    cluster.stop()
    exchange_drive_directories()
    cluster.start().wait_until_healthy()
    check_generations(cluster, 2)
