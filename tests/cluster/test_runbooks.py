"""The advice of `status`, and the runbooks of docs/operations.md, work in the situations that they describe."""

import os
import re
import shlex
import shutil

import pytest

from harness import BINARY, CONTROLLERS, DRIVES, MIB, OBJECT_STORE, REPOSITORY, run_command, wait_until
from test_maintenance import fill_volumes, verify_volumes
from test_space import DRIVE_CAPACITY, SMALL_ARRAY, fill_volume, has_problem, is_write_accepted

# Stand-ins for the two programs that the runbook's script calls.
SCRIPT_PRELUDE = """
vdarray() { "$BINARY" "$@" --directory "$ARRAY_DIRECTORY"; }
ssh() { vdarray cluster stop-node "$1" && vdarray cluster start-node "$1"; }
"""


def run_rolling_restart(cluster):
    section = (REPOSITORY / "docs/operations.md").read_text().partition("## Rolling restart and upgrade")[2]
    script = re.search(r"```sh\n(.*?)```", section, re.DOTALL).group(1)
    environment = {**os.environ, "BINARY": BINARY, "ARRAY_DIRECTORY": cluster.directory}
    run_command("bash", "-c", SCRIPT_PRELUDE + script, env=environment, timeout=300)


def list_advised_commands(status):
    actions = " ".join(problem["action"] for problem in status["problems"])
    return [shlex.split(command) for command in dict.fromkeys(re.findall(r"`vdarray ([^`]+)`", actions))]


def wait_for_stall(cluster, names):
    """Returns the status once its first problem waits for exactly the drives in names."""
    expected_text = "waiting for " + ", ".join(names)

    def is_waiting(status):
        return status["health"] == "stalled" and status["problems"][0]["description"].endswith(expected_text)

    return cluster.wait_for_status(is_waiting, f"status is {expected_text}")


def wait_for_down_drives(cluster, names):
    def is_settled(status):
        down_names = [drive["name"] for drive in status["drives"] if not drive["is_member"]]
        has_owners = all(shard["owner"] for shard in status["shards"])
        return status["health"] == "degraded" and down_names == names and has_owners

    return cluster.wait_for_status(is_settled, f"the array serves without {names}")


def replace_drives_as_advised(cluster, names):
    commands = list_advised_commands(wait_for_down_drives(cluster, names))
    assert commands == [["drive", "replace", name] for name in names]
    for command in commands:
        cluster.run_cli(*command)


def cut_power(cluster, missing_names):
    cluster.stop()
    for name in [OBJECT_STORE, *DRIVES, *CONTROLLERS]:
        if name not in missing_names:
            cluster.start_node(name)


@pytest.fixture
def filled_cluster(cluster):
    """An array with unflushed writes. After the test it must become healthy, and have them all."""
    contents = fill_volumes(cluster)
    yield cluster
    cluster.wait_until_healthy()
    verify_volumes(cluster, contents)


@pytest.mark.parametrize("is_destroyed", [False, True])
def test_three_drives_down(filled_cluster, is_destroyed):
    names = DRIVES[7:10]
    filled_cluster.kill_nodes(*names)
    status = wait_for_stall(filled_cluster, names)
    assert "5 of 7" in status["problems"][0]["description"]
    assert list_advised_commands(status) == []
    assert "failure budget" in filled_cluster.get_cli_error("drive", "replace", names[0])
    filled_cluster.start_node(names[0], wipe=is_destroyed)
    replace_drives_as_advised(filled_cluster, names[1:])


@pytest.mark.parametrize("names, controllers", [(DRIVES[:3], CONTROLLERS[:1]), (DRIVES[7:11], [])])
def test_status_says_when_all_seven_drives_are_needed(filled_cluster, names, controllers):
    filled_cluster.kill_nodes(*names)
    filled_cluster.kill_nodes(*controllers)
    for index, name in enumerate(names):
        description = wait_for_stall(filled_cluster, names[index:])["problems"][0]["description"]
        assert "all 7" in description and "5 of 7" not in description
        filled_cluster.start_node(name)
    filled_cluster.start()


def test_third_drive_returns_while_the_object_store_is_down(filled_cluster):
    filled_cluster.kill_nodes(OBJECT_STORE, *DRIVES[7:10])
    wait_for_stall(filled_cluster, DRIVES[7:10])
    filled_cluster.start_node("drive-07")
    filled_cluster.wait_for_status(lambda status: status["health"] != "stalled", "drive-07 is the fifth member")
    for name in filled_cluster.list_volumes():
        filled_cluster.write_volume(name, bytes(range(256)) * 16, offset=2**29)
    filled_cluster.start_node(OBJECT_STORE)
    replace_drives_as_advised(filled_cluster, DRIVES[8:10])


def test_array_create_is_advised_only_when_every_drive_is_blank(cluster):
    cluster.stop()
    for name in [OBJECT_STORE, *DRIVES, *CONTROLLERS]:
        cluster.start_node(name, wipe=name in DRIVES[:7])
    status = cluster.wait_for_status(lambda status: has_problem(status, "no catalog"), "the loss is reported")
    assert list_advised_commands(status) == []
    cluster.kill_nodes(*DRIVES[7:])
    for name in DRIVES[7:]:
        cluster.start_node(name, wipe=True)
    cluster.wait_for_status(lambda status: list_advised_commands(status) == [["array", "create"]], "it is advised")
    run_command(BINARY, "array", "create", "--config", cluster.config_path)
    cluster.wait_until_healthy()


def test_restore_after_a_power_cut_that_destroyed_three_drives(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    contents = fill_volumes(cluster)
    cluster.wait_until_flushed()
    cluster.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "the restore point is current")
    cut_power(cluster, DRIVES[7:10])
    for name in DRIVES[7:10]:
        cluster.start_node(name, wipe=True)
    cluster.wait_for_status(lambda status: "Every VM and log device is lost" in str(status["problems"]), "it shows")
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    run_command(BINARY, "array", "restore", "--replace-source", "--config", cluster.config_path)
    verify_volumes(cluster.start(), contents)
    cluster.wait_until_healthy()


def test_power_cut_with_two_drives_destroyed(filled_cluster):
    names = DRIVES[:2]
    cut_power(filled_cluster, names)
    status = wait_for_stall(filled_cluster, names)
    assert not any(command[:2] == ["drive", "replace"] for command in list_advised_commands(status))
    assert "blank" in status["problems"][0]["action"]
    for name in names:
        filled_cluster.start_node(name, wipe=True)


def test_forced_takeover_is_accepted_only_when_it_is_advised(filled_cluster):
    command = ["controller", "force-takeover", "--accept-data-loss"]
    assert "would bring no shard back" in filled_cluster.get_cli_error(*command)
    cut_power(filled_cluster, [*DRIVES[:3], "drive-07"])
    assert list_advised_commands(wait_for_stall(filled_cluster, DRIVES[:3])) == []
    assert "would bring no shard back" in filled_cluster.get_cli_error(*command)
    filled_cluster.start_node("drive-02")
    filled_cluster.wait_for_status(lambda status: list_advised_commands(status) == [command], "it is advised")
    filled_cluster.run_cli(*command)
    replace_drives_as_advised(filled_cluster, [*DRIVES[:2], "drive-07"])


def test_drained_controller(filled_cluster):
    filled_cluster.run_cli("controller", "drain", "controller-1")
    (command,) = list_advised_commands(filled_cluster.get_status())
    filled_cluster.run_cli(*command)


def test_lost_local_disk(filled_cluster):
    filled_cluster.kill_nodes("drive-03")
    shutil.rmtree(filled_cluster.get_node("drive-03")["data_directory"])
    filled_cluster.start_node("drive-03")


def test_bucket_at_its_quota(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    contents = fill_volumes(cluster)
    used_size = cluster.wait_until_flushed()["capacity"]["used_bytes"]
    cluster.set_bucket_denials([{"operations": ["PUT"]}])
    cluster.wait_for_status(lambda status: any("quota" in entry["action"] for entry in status["problems"]), "it shows")
    cluster.run_cli("volume", "delete", contents.popitem()[0], "--purge")
    cluster.set_bucket_denials([])
    cluster.wait_until_healthy()
    cluster.wait_for_status(lambda status: status["capacity"]["used_bytes"] < used_size - MIB, "the space is freed")
    verify_volumes(cluster, contents)


def test_full_array_is_enlarged_by_a_rolling_restart(make_cluster):
    cluster = make_cluster().start(SMALL_ARRAY)
    cluster.create_volumes("filler", "probe", group="one-shard")
    data = os.urandom(4 * MIB)
    size, _ = fill_volume(cluster, "filler", data)
    assert has_problem(cluster.wait_until_flushed(), "is full")
    cluster.start({"drive.data_capacity": 2 * DRIVE_CAPACITY})
    run_rolling_restart(cluster)
    wait_until(lambda: is_write_accepted(cluster, "probe"), "writes resume")
    cluster.wait_until_healthy()
    assert cluster.read_volume("filler", size) == data * (size // len(data))
