"""Rolling upgrades between this build and that of tests/next_release."""

import hashlib
import os
import re
from pathlib import Path

import pytest
from checked_load import run_checked_load
from harness import BINARY, CONTROLLERS, DRIVES, MIB, REPOSITORY, run_command, run_vdarray, wait_until
from test_runbooks import SCRIPT_PRELUDE

NEXT_BINARY = BINARY.with_name("vdarray_next")
MAX_STALL_SECONDS = 2
STORED_LABEL = 'loaded label="stored"'
# `bench` keeps an NVMe association only while a volume uses it, so its paths follow the shards' owners with a delay.
BENCH_HOSTS = r'("[^"]*:bench(-peer)?"(, )?)+'


@pytest.fixture(scope="module")
def old_version():
    return run_vdarray("--version").stdout.split()[1]


def get_finalization_error(cluster):
    result = cluster.run_cli("array", "upgrade", "finalize", check=False, binary=NEXT_BINARY)
    assert result.returncode == 1
    return result.stderr


def start_nodes(cluster, binary, names):
    for name in names:
        cluster.start_node(name, binary=binary)
    cluster.wait_until_healthy()


def drain_controller(cluster, binary, name):
    result = cluster.run_cli("controller", "drain", name, binary=binary, check=False)
    if result.returncode != 0:
        assert re.match(rf"error: NVMe host\(s\) {BENCH_HOSTS} have no path to ", result.stderr), result.stderr
        cluster.run_cli("controller", "drain", name, "--force", binary=binary)


def check_restart(cluster, binary, name):
    result = cluster.run_cli("array", "upgrade", "check", name, binary=binary, check=False)
    pattern = f"error: do not restart {name} now:\n  {name} has the only path of these hosts: {BENCH_HOSTS}; .*\n"
    assert result.returncode == 0 or re.fullmatch(pattern, result.stderr), result.stderr


def restart_nodes(cluster, binary, names):
    for name in names:
        if name in CONTROLLERS:
            drain_controller(cluster, binary, name)
        check_restart(cluster, binary, name)
        cluster.kill_nodes(name)
        start_nodes(cluster, binary, [name])


def get_versions(cluster):
    status = cluster.get_status()
    return {node["name"]: node["version"] for node in status["controllers"] + status["drives"]}


def wait_for_action(cluster, expected_text, expected_health=None):
    def has_action(status):
        has_text = any(expected_text in problem["action"] for problem in status["problems"])
        return has_text and expected_health in (None, status["health"])

    return cluster.wait_for_status(has_action, f"the status advises {expected_text!r}")


def hash_drive_files(cluster, name):
    node = cluster.get_node(name)
    paths = [*Path(node["log_path"]).parent.rglob("*"), *Path(node["data_directory"]).rglob("*")]
    digests = {}
    for path in filter(Path.is_file, paths):
        with path.open("rb") as file:
            digests[path] = hashlib.file_digest(file, "sha1").digest()
    return digests


@pytest.mark.parametrize("protocol", ["nbd", "nvme"])
def test_upgrade_with_failures_and_a_reversal_under_load(make_cluster, protocol, old_version):
    drives = DRIVES if protocol == "nbd" else DRIVES[:7]
    cluster = make_cluster().start({"store.flush_age": "1s"}, drive_count=len(drives))
    first_nodes = [*drives[:4], "controller-0"]
    other_nodes = [*drives[4:], "controller-1"]
    with run_checked_load(cluster, f"--protocol={protocol}", max_latency_seconds=MAX_STALL_SECONDS) as load:
        restart_nodes(cluster, NEXT_BINARY, first_nodes)
        expected = dict.fromkeys(first_nodes, old_version + "-next") | dict.fromkeys(other_nodes, old_version)
        assert get_versions(cluster) == expected
        assert re.search(rf"^drive-00 .* {old_version}-next ", cluster.run_cli("status").stdout, re.MULTILINE)
        wait_for_action(cluster, f"Restart them with {old_version}-next", expected_health="healthy")
        assert "controller-1, drive-04" in get_finalization_error(cluster)
        for label in ['"next"', '""']:
            wait_until(lambda: f"sender_label={label}" in cluster.read_log("drive-00"), "the wire field has arrived")

        # Each release takes over from the other, while a drive is down as well.
        for binary, names in [(NEXT_BINARY, ["controller-0", "drive-01"]), (BINARY, ["controller-1", "drive-05"])]:
            cluster.kill_nodes(*names)
            load.wait_for_service()
            cluster.create_volumes(f"without-{names[0]}")
            start_nodes(cluster, binary, names)

        restart_nodes(cluster, BINARY, first_nodes)
        assert set(get_versions(cluster).values()) == {old_version}
        assert not cluster.get_status()["upgrade"]["is_in_progress"]
        assert f"still run vdarray {old_version};" in get_finalization_error(cluster)

        restart_nodes(cluster, NEXT_BINARY, CONTROLLERS + drives)
        upgrade = wait_for_action(cluster, "`vdarray array upgrade finalize`")["upgrade"]
        assert upgrade["can_finalize"]
        for binary in [BINARY, NEXT_BINARY]:
            restart_nodes(cluster, binary, ["drive-06"])
        assert not any(STORED_LABEL in cluster.read_log(name) for name in drives)

        expected = {"feature_version": upgrade["feature_version"] + 1}
        for _ in range(2):
            assert cluster.run_json("array", "upgrade", "finalize") == expected
        assert cluster.get_status()["upgrade"] == expected | {"is_in_progress": False, "can_finalize": False}
        load.wait_for_service()
        restart_nodes(cluster, NEXT_BINARY, ["drive-06"])
        assert STORED_LABEL in cluster.read_log("drive-06")
    print(f"max_latency_seconds={load.get_max_latency_seconds()}")
    assert {"without-controller-0", "without-controller-1"} <= cluster.list_volumes().keys()


def test_old_release_is_refused_after_the_documented_upgrade(make_cluster):
    cluster = make_cluster().start({"log.device_size": "128MiB"}, drive_count=7)
    cluster.create_volumes("data")
    data = os.urandom(MIB)
    cluster.write_volume("data", data)
    section = (REPOSITORY / "docs/upgrades.md").read_text().partition("## Rolling upgrade")[2]
    script = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]
    environment = {**os.environ, "BINARY": NEXT_BINARY, "ARRAY_DIRECTORY": cluster.directory}
    run_command("bash", "-c", SCRIPT_PRELUDE + script.replace("00..13", "00..06"), env=environment)

    cluster.kill_nodes("drive-05")
    cluster.wait_for_status(lambda status: (status["health"], status["drives"][5]["state"]) == ("degraded", "down"),
                            "the array is degraded and drive-05 is down")
    assert "unknown: drive-05; start them, or use --force" in get_finalization_error(cluster)
    cluster.run_cli("array", "upgrade", "finalize", "--force", binary=NEXT_BINARY)
    assert "cannot be reversed" in cluster.get_cli_error("array", "upgrade", "check")

    cluster.kill_nodes("drive-02", "controller-1")
    digests = hash_drive_files(cluster, "drive-02")
    for name in ["drive-02", "drive-05", "controller-1"]:
        cluster.run_cli("cluster", "start-node", name, check=False)
        wait_until(lambda: f"run {name} with a newer release" in cluster.read_log(name), f"{name} logs the advice")
        wait_for_action(cluster, f"Run {name} with a newer release")
    cluster.wait_for_exit("drive-02")
    assert hash_drive_files(cluster, "drive-02") == digests
    assert cluster.read_volume("data", MIB) == data

    cluster.kill_nodes("drive-05", "controller-1")
    start_nodes(cluster, NEXT_BINARY, ["drive-02", "drive-05", "controller-1"])
    assert cluster.read_volume("data", MIB, controller=1) == data
