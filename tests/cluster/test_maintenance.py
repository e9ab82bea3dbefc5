"""Status during failures, planned maintenance, and recovery from the bucket."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess

import pytest

from checked_load import run_checked_load, wait_until_balanced
from harness import BINARY, CONTROLLERS, DRIVES, MIB, OBJECT_STORE, run_command, run_vdarray, wait_until
from recovery import wait_until_restorable
from slot_file import list_local_strips

VOLUMES = [f"volume-{shard}" for shard in range(8)]


def fill_volumes(cluster):
    """Writes to every shard, and returns the content by volume."""
    cluster.create_volumes(*VOLUMES)
    contents = {volume: os.urandom(2 * MIB) for volume in VOLUMES}
    for volume, data in contents.items():
        cluster.write_volume(volume, data)
    return contents


def verify_volumes(cluster, contents):
    for volume, data in contents.items():
        assert cluster.read_volume(volume, len(data)) == data, volume


def run_on_terminal(cluster, *arguments):
    """Returns what the command prints on a pseudo-terminal."""
    command = shlex.join(map(str, [BINARY, *arguments, "--directory", cluster.directory]))
    return run_command("script", "--quiet", "--return", "--command", command, "/dev/null").stdout


def test_rolling_restart_under_load(cluster):
    with run_checked_load(cluster, max_latency_seconds=1):
        for name in DRIVES + CONTROLLERS:
            cluster.run_cli(*(["drive", "can-stop"] if name in DRIVES else ["controller", "drain"]), name)
            cluster.allow_exit(name)
            cluster.run_cli("cluster", "stop-node", name)
            cluster.start_node(name)
            cluster.run_cli("status", "--wait-until-healthy", "60s")


def test_drain_moves_the_shards_and_needs_the_peer(cluster):
    contents = fill_volumes(cluster)
    assert re.search(r"\[#{30}\] 100% 0 shards", run_on_terminal(cluster, "controller", "drain", "controller-0"))
    assert {volume["owner"] for volume in cluster.list_volumes().values()} == {"controller-1"}
    verify_volumes(cluster, contents)
    assert "controller-0" in cluster.get_cli_error("controller", "drain", "controller-1")
    cluster.run_cli("controller", "resume", "controller-0")
    wait_until_balanced(cluster)


def test_controller_with_other_workers_stays_in_standby(cluster):
    contents = fill_volumes(cluster)
    original_config = cluster.config_path.read_text()
    cluster.kill_nodes("controller-1")
    cluster.config_path.write_text(original_config.replace("failover_workers = false", "failover_workers = true"))
    cluster.start_node("controller-1")
    cause = "controller.reserve_failover_workers is true on controller-1 and false on controller-0"
    wait_until(lambda: cause in cluster.read_log("controller-1"), "the mismatch is logged")
    cluster.wait_for_status(
        lambda status: [node["state"] for node in status["controllers"]] == ["up", "standby"], "controller-1 stands by"
    )
    verify_volumes(cluster, contents)

    cluster.kill_nodes("controller-1")
    cluster.config_path.write_text(original_config)
    cluster.start_node("controller-1")
    cluster.wait_until_healthy()


def test_replace_refills_a_drive_within_the_failure_budget_only(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    contents = fill_volumes(cluster)
    assert cluster.wait_until_flushed()["capacity"]["used_bytes"] >= sum(map(len, contents.values()))
    cluster.kill_nodes("drive-01", "drive-02")
    cluster.wait_for_status(lambda status: status["tolerable_failures"]["drives"] == 0, "both failures are seen")
    old_pid = cluster.get_node("drive-00")["pid"]
    assert "failure budget" in cluster.get_cli_error("drive", "replace", "drive-00")
    assert cluster.get_node("drive-00")["pid"] == old_pid

    for name in ["drive-01", "drive-00", "drive-02"]:
        assert re.search(r"^\[[#.]{30}\] +\d+% ", cluster.run_cli("drive", "replace", name).stderr, re.MULTILINE)
        assert list_local_strips(cluster, [name])
    cluster.wait_until_healthy()
    verify_volumes(cluster, contents)


def test_return_of_the_old_drive_is_no_replacement(cluster):
    cluster.kill_nodes("drive-01", *CONTROLLERS)
    for name in CONTROLLERS:
        cluster.start_node(name)
    cluster.wait_for_status(
        lambda status: status["tolerable_failures"] == {"controllers": 1, "drives": 1}
        and not status["drives"][1]["replacement_obstacle"]
        and [node["shard_count"] for node in status["controllers"]] == [4, 4], "drive-01 can be replaced")
    target = ["--endpoint", cluster.get_admin_url(0), "--token-file", cluster.directory / "admin.token"]
    process = subprocess.Popen([BINARY, "drive", "replace", "drive-01", *target], stderr=subprocess.PIPE, text=True)
    try:
        assert "can be replaced" in process.stderr.readline()
        cluster.start_node("drive-01")
        cluster.wait_until_healthy()
        with pytest.raises(subprocess.TimeoutExpired):
            process.communicate(timeout=2)
        cluster.kill_nodes("drive-01")
        cluster.start_node("drive-01", wipe=True)
        process.communicate(timeout=60)
        assert process.returncode == 0
    finally:
        process.kill()


@pytest.mark.parametrize("restarted_controllers", [[], CONTROLLERS[:1]], ids=["drive", "drive-and-controller"])
def test_replacement_that_restarts_between_two_polls_is_recognized(cluster, restarted_controllers):
    target = ["--endpoint", cluster.get_admin_url(0), "--token-file", cluster.directory / "admin.token"]
    process = subprocess.Popen([BINARY, "drive", "replace", "drive-01", *target], stderr=subprocess.PIPE, text=True)
    try:
        assert "can be replaced" in process.stderr.readline()
        process.send_signal(signal.SIGSTOP)
        for wipe in (True, False):
            cluster.kill_nodes("drive-01")
            cluster.start_node("drive-01", wipe=wipe)
            cluster.wait_until_healthy()
        for name in restarted_controllers:
            cluster.kill_nodes(name)
            cluster.start_node(name)
            cluster.wait_until_healthy()
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=20)
        assert process.returncode == 0
    finally:
        process.kill()


def test_status_shows_the_restore_point_of_an_unopened_shard_as_unknown(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "600s"})
    cluster.create_volumes("online", "offline")
    assert cluster.get_status()["shards"][cluster.list_volumes()["offline"]["shard"]]["log_drive_group"] == 1
    cluster.write_volume("offline", os.urandom(4096))
    cluster.kill_nodes(*CONTROLLERS, *DRIVES[7:10])
    cluster.start_node(CONTROLLERS[0])
    cluster.wait_for_status(lambda status: status["controllers"][0]["shard_count"] == 4, "drive group 0 is served")
    assert re.search(r"Restore point\W+unknown", cluster.run_cli("status").stdout)
    assert cluster.get_metrics(CONTROLLERS[0])["vdarray_array_restore_point_known"] == 0
    cluster.start()
    cluster.wait_for_status(lambda status: status["object_store"]["is_restore_point_known"], "every shard reports")


def test_status_counts_down_the_failure_budget(cluster):
    assert cluster.get_status()["tolerable_failures"] == {"controllers": 1, "drives": 2}
    for name, expected in [("drive-07", ("degraded", 1)), ("drive-08", ("degraded", 0)), ("drive-09", ("stalled", 0))]:
        cluster.kill_nodes(name)
        cluster.wait_for_status(
            lambda status: (status["health"], status["tolerable_failures"]["drives"]) == expected, f"{name} is counted"
        )
    wait_until(lambda: "Next: Start drive-09" in cluster.run_cli("status").stdout, "status names drive-09")
    assert "still stalled" in cluster.get_cli_error("status", "--wait-until-healthy", "100ms")
    cluster.start()
    cluster.wait_until_healthy()


def test_commands_bypass_a_paused_controller(cluster):
    cluster.pause_nodes("controller-0")
    cluster.wait_for_status(
        lambda status: status["health"] == "degraded" and status["controllers"][1]["shard_count"] == 8, "takeover ends"
    )
    assert [volume["owner"] for volume in cluster.create_volumes("first", "second")] == ["controller-1"] * 2
    cluster.resume_nodes("controller-0")
    cluster.wait_until_healthy()


def test_force_takeover_proceeds_without_a_drive_after_a_power_loss(cluster):
    contents = fill_volumes(cluster)
    cluster.stop()
    for name in [OBJECT_STORE, *DRIVES[1:], *CONTROLLERS]:
        cluster.start_node(name)
    cluster.wait_for_status(
        lambda status: status["health"] == "stalled" and "drive-00" in status["problems"][0]["description"],
        "status names the drive that takeover needs",
    )
    assert "--accept-data-loss" in cluster.get_cli_error("controller", "force-takeover")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")
    cluster.wait_for_status(
        lambda status: status["health"] == "degraded" and status["tolerable_failures"]["controllers"], "both serve"
    )
    verify_volumes(cluster, contents)


def test_restore_rebuilds_the_array_from_the_bucket_alone(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    contents = fill_volumes(cluster)
    array_id = cluster.wait_until_flushed()["array_id"]
    wait_until_restorable(cluster)
    for command, expected_status in [("create", 3), ("restore", 1)]:
        assert run_vdarray("array", command, "--config", cluster.config_path, check=False).returncode == expected_status
    cluster.stop()
    for name in DRIVES:
        shutil.rmtree(cluster.directory / name)
    for name in [OBJECT_STORE, *DRIVES]:
        cluster.start_node(name)

    one_group_path = cluster.directory / "one-group.toml"
    one_group_path.write_text("[[drives]]".join(cluster.config_path.read_text().split("[[drives]]")[:8]))
    refusal = run_vdarray("array", "restore", "--replace-source", "--config", one_group_path, check=False)
    assert refusal.returncode == 1 and "did not have 7 drives" in refusal.stderr

    report = json.loads(
        run_vdarray("array", "restore", "--replace-source", "--config", cluster.config_path, "--json").stdout)
    assert report["source_array_id"] == array_id != report["array_id"]
    assert {shard["shard"] for shard in report["shards"] if shard["sequence"] > 0} == set(range(8))
    cluster.start()
    verify_volumes(cluster, contents)
    contents[VOLUMES[0]] = os.urandom(MIB)
    cluster.write_volume(VOLUMES[0], contents[VOLUMES[0]])
    cluster.wait_until_healthy()
    cluster.stop()
    verify_volumes(cluster.start(), contents)


def test_maintenance_commands_print_json(cluster, tmp_path):
    for command in ["can-stop", "replace"]:
        assert cluster.run_json("drive", command, DRIVES[0]) == {"name": DRIVES[0]}
    cluster.wait_until_healthy()
    for command in ["drain", "resume"]:
        assert cluster.run_json("controller", command, CONTROLLERS[1]) == {"name": CONTROLLERS[1]}
    bundle_path = tmp_path / "bundle.tar.gz"
    assert cluster.run_json("support-bundle", "--output", bundle_path) == {"path": str(bundle_path)}
    assert bundle_path.exists()
