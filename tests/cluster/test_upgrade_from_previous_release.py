"""The rolling upgrade from the previous release, which `make` builds from the Git history."""

import os

import pytest
from checked_load import run_checked_load
from csi_plugin import run_controller_plugin, unpack_plugin
from harness import BINARY, CONTROLLERS, DRIVES, MIB, REPOSITORY
from test_csi_controller import attach_volume, detach_volume, list_granted_hosts, make_node_id
from test_upgrade import get_versions, restart_nodes, start_nodes

PREVIOUS_VERSION = "0.6.0"
PREVIOUS_BINARY = REPOSITORY / f"build/vdarray-{PREVIOUS_VERSION}/build/release/vdarray"

pytestmark = pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="needs the Git history")


def add_volume_with_snapshot(cluster, contents, name, controller=0):
    contents[f"{name}@first"], contents[name] = os.urandom(MIB), os.urandom(MIB)
    cluster.create_volumes(name)
    cluster.write_volume(name, contents[f"{name}@first"], controller=controller)
    cluster.run_cli("snapshot", "create", "first", name)
    cluster.write_volume(name, contents[name], controller=controller)
    cluster.run_cli("host", "add", name, "--nqn", f"nqn.2014-08.com.example:{name}")
    cluster.run_cli("host", "grant", name, name)


def verify_contents(cluster, contents):
    for name, content in contents.items():
        for controller in CONTROLLERS:
            assert cluster.read_volume(name, len(content), controller=controller) == content, (name, controller)
    grants = {host["name"]: host["volumes"] for host in cluster.run_json("host", "list")}
    assert [name for name in contents if "@" not in name and grants[name] != [name]] == []


@pytest.mark.parametrize("protocol, drive_count", [("nbd", 14), ("nvme", 7)])
def test_upgrade_reversal_and_finalization_under_load(make_cluster, protocol, drive_count):
    drives, contents = DRIVES[:drive_count], {}
    cluster = make_cluster(binary=PREVIOUS_BINARY).start({"store.flush_age": "1s"}, drive_count=drive_count)
    add_volume_with_snapshot(cluster, contents, "previous")
    first_nodes = [*drives[:4], "controller-0"]
    with run_checked_load(cluster, f"--protocol={protocol}") as load:
        restart_nodes(cluster, BINARY, first_nodes)
        upgraded_nodes = {name for name, version in get_versions(cluster).items() if version != PREVIOUS_VERSION}
        assert upgraded_nodes == set(first_nodes)
        for binary, name, peer in [(BINARY, *CONTROLLERS), (PREVIOUS_BINARY, *reversed(CONTROLLERS))]:
            cluster.kill_nodes(name)
            load.wait_for_service()
            add_volume_with_snapshot(cluster, contents, f"without-{name}", peer)
            start_nodes(cluster, binary, [name])

        restart_nodes(cluster, PREVIOUS_BINARY, first_nodes)
        assert set(get_versions(cluster).values()) == {PREVIOUS_VERSION}
        verify_contents(cluster, contents)

        cluster.binary = BINARY
        restart_nodes(cluster, BINARY, drives + CONTROLLERS)
        cluster.wait_for_status(lambda status: status["upgrade"]["can_finalize"], "the upgrade can be finalized")
        assert cluster.run_json("array", "upgrade", "finalize") == {"feature_version": 2}
        load.wait_for_service()
        add_volume_with_snapshot(cluster, contents, "finalized")
    cluster.stop()
    cluster.start().wait_until_healthy()
    verify_contents(cluster, contents)


def test_csi_plugin_detaches_a_deleted_volume_through_the_previous_release(make_cluster, tmp_path):
    cluster = make_cluster(binary=PREVIOUS_BINARY).start(drive_count=7)
    node_id = make_node_id("node")
    with run_controller_plugin(unpack_plugin(tmp_path), cluster) as plugin:
        for name, options in [("deleted", []), ("purged", ["--purge"])]:
            volume_id = plugin.create_volume(name)
            attach_volume(plugin, volume_id, node_id)
            cluster.run_cli("volume", "delete", name, "--force", *options)
            detach_volume(plugin, volume_id, node_id)
    cluster.run_cli("volume", "undelete", "deleted")
    assert list_granted_hosts(cluster, "deleted") == []


@pytest.mark.xfail(strict=False, reason="release 0.6 revokes by name, so it would also revoke the new volume")
def test_csi_plugin_detaches_a_deleted_volume_whose_name_was_reused(make_cluster, tmp_path):
    cluster = make_cluster(binary=PREVIOUS_BINARY).start(drive_count=7)
    node_id = make_node_id("node")
    with run_controller_plugin(unpack_plugin(tmp_path), cluster) as plugin:
        deleted_id = plugin.create_volume("data")
        attach_volume(plugin, deleted_id, node_id)
        cluster.run_cli("volume", "delete", "data", "--force")
        attach_volume(plugin, plugin.create_volume("data"), node_id)
        detach_volume(plugin, deleted_id, node_id)
    assert list_granted_hosts(cluster, "data") == ["node"]
