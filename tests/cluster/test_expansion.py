"""`vdarray array expand` on a running array."""

import collections
import os
import shutil
from pathlib import Path

from checked_load import run_checked_load
from harness import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, check_wide_capacity, run_vdarray
from node_config import read_config, write_config
from recovery import get_endpoint_setting, set_config_values

VOLUMES = [f"vol{index}" for index in range(8)]
SETTINGS = {"store.flush_age": "200ms"}


def expand_array(cluster, drive_count):
    cluster.start(drive_count=drive_count)
    assert cluster.run_json("array", "expand")["drive_count"] == drive_count
    return cluster.wait_for_status(
        lambda status: status["health"] == "healthy" and len(status["drives"]) == drive_count, "the logs have moved"
    )


def count_logs(status):
    """Returns the number of logs on each drive group."""
    counts = collections.Counter(shard["log_drive_group"] for shard in status["shards"])
    return [counts[drive_group] for drive_group in range(len(status["drives"]) // 7)]


def test_expansion_under_load(make_cluster):
    cluster = make_cluster(port_block_count=2).start(SETTINGS)
    cluster.create_volumes(*VOLUMES)
    process_ids = [cluster.get_node(name)["pid"] for name in CONTROLLERS]
    total_bytes = cluster.get_status()["capacity"]["total_bytes"]
    with run_checked_load(cluster):
        assert count_logs(expand_array(cluster, 21)) == [4, 2, 2]
        assert count_logs(expand_array(cluster, 28)) == [2, 2, 2, 2]
        status = cluster.wait_for_status(
            lambda status: all(drive["disk_used_bytes"] > 0 for drive in status["drives"]), "every drive holds data"
        )
        check_wide_capacity(status, 2 * total_bytes)
        assert [cluster.get_node(name)["pid"] for name in CONTROLLERS] == process_ids
        cluster.kill_nodes("controller-0", "drive-21", "drive-22")


def test_a_wrong_expansion_changes_nothing(make_cluster):
    cluster = make_cluster(port_block_count=2).start()
    assert cluster.run_json("array", "expand")["added_drive_count"] == 0
    cluster.start(drive_count=21)
    config = read_config(cluster)
    drives = config["drives"]

    def get_error(listed_drives):
        path = cluster.directory / "edited.toml"
        write_config(path, {**config, "drives": listed_drives})
        target = ["--endpoint", cluster.get_admin_url(1), "--token-file", cluster.directory / "admin.token"]
        return run_vdarray("array", "expand", "--config", path, *target, check=False).stderr

    assert "7 drives are listed" in get_error(drives[:7])
    assert "list new drives last" in get_error(drives[14:] + drives[:14])
    assert "the order of the nodes differs" in get_error(drives[:19] + [drives[20], drives[19]])
    cluster.kill_nodes("drive-17")
    assert "drive-17" in get_error(drives)
    assert len(cluster.wait_until_healthy()["drives"]) == 14
    expand_array(cluster, 21)


def test_expansion_refuses_a_drive_at_another_bucket(make_cluster):
    cluster = make_cluster().start(drive_count=7).start(drive_count=14)
    correct_endpoint = get_endpoint_setting(cluster)
    cluster.kill_nodes("drive-12")
    set_config_values(cluster, "object_store", get_endpoint_setting(make_cluster().start(drive_count=7)))
    cluster.start_node("drive-12")
    set_config_values(cluster, "object_store", correct_endpoint)
    assert "drive-12 does not reach the array's bucket: it reaches another" in cluster.get_cli_error("array", "expand")
    assert len(cluster.get_status()["drives"]) == 7
    cluster.kill_nodes("drive-12")
    expand_array(cluster, 14)


def test_expansion_accepts_a_new_name_that_the_catalog_lacks(make_cluster):
    cluster = make_cluster().start(drive_count=7).start(drive_count=14)
    cluster.kill_nodes("drive-03", *CONTROLLERS)
    cluster.config_path.write_text(cluster.config_path.read_text().replace('name = "drive-03"', 'name = "renamed"'))
    nodes_path = cluster.directory / "cluster.json"
    nodes_path.write_text(nodes_path.read_text().replace('"drive-03"', '"renamed"'))
    cluster.allow_exit("renamed")
    for name in CONTROLLERS:
        cluster.start_node(name)
    cluster.wait_for_health("degraded")
    assert cluster.run_json("array", "expand")["added_drive_count"] == 7
    cluster.start_node("renamed")
    assert cluster.wait_until_healthy()["drives"][3]["name"] == "renamed"


def test_expansion_refuses_used_drives_of_the_same_array(make_cluster):
    cluster = make_cluster(port_block_count=2).start()
    cluster.stop()
    snapshot = shutil.copytree(cluster.directory, cluster.directory.with_name("snapshot"))
    expand_array(cluster, 21)
    cluster.stop()
    log_path = Path(cluster.get_node("drive-14")["log_path"])
    used_log_path = log_path.rename(cluster.directory.with_name("used-log"))
    shutil.rmtree(cluster.directory)
    snapshot.rename(cluster.directory)
    assert "are copies" in cluster.get_cli_error("cluster", "up")
    cluster.run_cli("controller", "force-takeover", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.start(drive_count=21)
    cluster.kill_nodes("drive-14")
    used_log_path.replace(log_path)
    cluster.start_node("drive-14")
    assert "drive-14 is not blank" in cluster.run_cli("array", "expand", check=False).stderr
    assert len(cluster.get_status()["drives"]) == 14


def test_restart_waits_for_drive_groups_that_only_the_catalog_lists(make_cluster):
    cluster = make_cluster(port_block_count=2).start(drive_count=7)
    original_config = cluster.config_path.read_text()
    expand_array(cluster, 14)
    cluster.stop()
    expanded_config = cluster.config_path.read_text()
    cluster.config_path.write_text(original_config)
    for name in [OBJECT_STORE, *DRIVES[:7], *CONTROLLERS]:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: "of other drive groups" in str(status["problems"]), "drive group 0 waits")
    cluster.config_path.write_text(expanded_config)
    cluster.start().wait_until_healthy()


def test_an_expanded_array_restarts_and_restores(make_cluster):
    # With 4 shards, the third drive group holds no log.
    cluster = make_cluster(port_block_count=2).start({**SETTINGS, "array.shard_count": 4}, drive_count=7)
    cluster.create_volumes(*VOLUMES)
    data = os.urandom(2 * MIB)
    for volume in VOLUMES:
        cluster.write_volume(volume, data[:MIB])
    assert count_logs(expand_array(cluster, 21)) == [2, 2, 0]
    for volume in VOLUMES:
        cluster.write_volume(volume, data[MIB:], offset=MIB)

    def check_array():
        assert len(cluster.start().wait_until_healthy()["drives"]) == 21
        assert all(cluster.read_volume(volume, len(data)) == data for volume in VOLUMES)

    cluster.stop()
    shutil.rmtree(cluster.directory / "drive-20")
    check_array()
    cluster.wait_until_flushed()
    with run_checked_load(cluster) as load:
        load.wait_for_seconds(3)  # Root copies follow a flush within 2 s.
    cluster.stop()
    cluster.start_node(OBJECT_STORE)
    for index in range(21):
        cluster.start_node(f"drive-{index:02}", wipe=True)
    run_vdarray("array", "restore", "--replace-source", "--config", cluster.config_path)
    check_array()
