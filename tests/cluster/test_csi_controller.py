"""The identity and controller services of vdarray-csi, through gRPC."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import pytest
import yaml

from csi_plugin import (BLOCK, FILE_SYSTEM, SHARED_BLOCK, get_endpoints, import_plugin_module, run_controller_plugin,
                        unpack_plugin)
from harness import CONTROLLERS, DRIVES, GIB, MIB, run_command, wait_until
from test_admin_api import create_certificate

XFS = FILE_SYSTEM | {"mount": {"fs_type": "xfs"}}


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    return unpack_plugin(tmp_path_factory.mktemp("csi"))


@pytest.fixture(scope="module")
def plugin(program, shared_cluster):
    with run_controller_plugin(program, shared_cluster) as client:
        yield client


def make_node_id(name):
    return f"{name}/nqn.2027-01.test:{name}"


def list_granted_hosts(cluster, volume_name):
    return [host["name"] for host in cluster.run_json("host", "list") if volume_name in host["volumes"]]


def test_the_manifests_match_the_plugin(plugin, program):
    info = plugin.call_method("GetPluginInfo")
    paths = (program.parents[1] / "share/vdarray-csi/kubernetes").glob("*.yaml")
    objects = {item["kind"]: item for path in paths for item in yaml.safe_load_all(path.read_text())}
    assert info.name == objects["CSIDriver"]["metadata"]["name"] == objects["StorageClass"]["provisioner"]
    assert info.name == objects["VolumeSnapshotClass"]["driver"]
    usage = run_command(program, "--help").stdout
    for kind in ("Deployment", "DaemonSet"):
        container = objects[kind]["spec"]["template"]["spec"]["containers"][0]
        assert container["image"] == f"vdarray-csi:{info.vendor_version}"
        assert all(argument.partition("=")[0] in usage for argument in container["args"])


def test_a_volume_is_created_expanded_and_deleted(plugin, shared_cluster):
    parameters = {"group": "ledger", "iops_limit": "5000", "csi.storage.k8s.io/pvc/name": "claim"}
    volume_id = plugin.create_volume("pvc-1", parameters=parameters)
    volume = shared_cluster.list_volumes()["pvc-1"]
    assert (volume["wwid"], volume["group"], volume["iops_limit"]) == (volume_id, "ledger", 5000)
    assert volume["labels"].items() >= {"managed-by": "csi", "csi.storage.k8s.io/pvc/name": "claim"}.items()
    for conflict in [{"parameters": {}}, {"parameters": parameters, "capacity_range": {"required_bytes": GIB}}]:
        plugin.expect_error("ALREADY_EXISTS", "CreateVolume", name="pvc-1", volume_capabilities=[BLOCK], **conflict)

    for required_bytes in (GIB - 1, MIB):
        reply = plugin.call_twice("ControllerExpandVolume", volume_id=volume_id,
                                  capacity_range={"required_bytes": required_bytes})
        assert reply.capacity_bytes == shared_cluster.list_volumes()["pvc-1"]["size_bytes"] == GIB
    plugin.call_twice("DeleteVolume", volume_id=volume_id)
    assert "pvc-1" not in shared_cluster.list_volumes()

    assert plugin.create_volume("pvc-1") != volume_id
    plugin.call_method("DeleteVolume", volume_id=volume_id)
    assert "pvc-1" in shared_cluster.list_volumes()


@pytest.mark.parametrize("name, capability", [("ext4", FILE_SYSTEM), ("xfs", XFS)])
def test_the_smallest_volume_can_be_formatted(plugin, tmp_path, name, capability):
    reply = plugin.call_twice("CreateVolume", name=f"smallest-{name}", volume_capabilities=[capability],
                              capacity_range={"required_bytes": 1})
    with open(tmp_path / "image", "wb") as image:
        image.truncate(reply.volume.capacity_bytes)
    run_command(f"/usr/sbin/mkfs.{name}", "-q", "-b", "size=4096" if name == "xfs" else "4096", image.name)
    assert name == "xfs" or "has_journal" in run_command("/usr/sbin/dumpe2fs", "-h", image.name).stdout


def test_names_that_the_array_refuses_stay_distinct(plugin):
    names = ["data[0]", "data(0)", "x" * 127 + "a", "x" * 127 + "b", "données"]
    assert len({plugin.create_volume(name) for name in names}) == len(names)


@pytest.mark.parametrize("fields, expected_code, expected_text", [
    ({"name": ""}, "INVALID_ARGUMENT", "name"),
    ({"volume_capabilities": []}, "INVALID_ARGUMENT", "volume_capabilities"),
    ({"volume_capabilities": [{"mount": {}, "access_mode": SHARED_BLOCK["access_mode"]}]}, "INVALID_ARGUMENT", "mode"),
    ({"volume_capabilities": [FILE_SYSTEM | {"mount": {"fs_type": "vfat"}}]}, "INVALID_ARGUMENT", "vfat"),
    ({"parameters": {"iops": "1"}}, "INVALID_ARGUMENT", "iops"),
    ({"parameters": {"iops_limit": "many"}}, "INVALID_ARGUMENT", "many"),
    ({"parameters": {"iops_limit": str(2**64)}}, "INVALID_ARGUMENT", "iops_limit"),
    ({"parameters": {"bandwidth_limit": "9" * 5000}}, "INVALID_ARGUMENT", "bandwidth_limit"),
    ({"capacity_range": {"required_bytes": 2 * MIB, "limit_bytes": MIB}}, "OUT_OF_RANGE", "limit_bytes"),
    ({"volume_capabilities": [XFS], "capacity_range": {"limit_bytes": 299 * MIB}}, "OUT_OF_RANGE", "limit_bytes"),
    ({"volume_content_source": {"volume": {"volume_id": "absent"}}}, "NOT_FOUND", "absent"),
    ({"volume_content_source": {"snapshot": {"snapshot_id": "absent"}}}, "NOT_FOUND", "absent"),
])
def test_an_invalid_request_creates_nothing(plugin, shared_cluster, fields, expected_code, expected_text):
    request = {"name": "invalid", "volume_capabilities": [FILE_SYSTEM]} | fields
    assert expected_text in plugin.expect_error(expected_code, "CreateVolume", **request)
    assert "invalid" not in shared_cluster.list_volumes()


@pytest.mark.parametrize("name, fields, expected_code", [
    ("oversized", {"capacity_range": {"required_bytes": 2**60}}, "OUT_OF_RANGE"),
    ("long-label", {"parameters": {"csi.storage.k8s.io/pvc/name": "x" * 256}}, "INVALID_ARGUMENT"),
])
def test_a_refused_clone_leaves_no_volume_or_snapshot(plugin, shared_cluster, name, fields, expected_code):
    source = {"volume": {"volume_id": plugin.create_volume(f"{name}-source")}}
    plugin.expect_error(expected_code, "CreateVolume", name=name, volume_capabilities=[BLOCK],
                        volume_content_source=source, **fields)
    assert name not in shared_cluster.list_volumes()
    assert shared_cluster.run_json("snapshot", "list", f"{name}-source") == []


def test_a_repeated_creation_finds_a_renamed_volume(plugin, shared_cluster):
    volume_id = plugin.create_volume("old-name")
    shared_cluster.run_cli("volume", "rename", "old-name", "new-name")
    assert plugin.create_volume("old-name") == volume_id


def test_unmanaged_objects_are_neither_adopted_nor_deleted(plugin, shared_cluster):
    volume_id = shared_cluster.create_volumes("manual")[0]["wwid"]
    shared_cluster.run_cli("snapshot", "create", "manual-snapshot", "manual")
    snapshot_id = f"{volume_id}@manual-snapshot"
    plugin.expect_error("ALREADY_EXISTS", "CreateVolume", name="manual", volume_capabilities=[BLOCK])
    plugin.expect_error("ALREADY_EXISTS", "CreateSnapshot", name="manual-snapshot", source_volume_id=volume_id)
    plugin.expect_error("FAILED_PRECONDITION", "DeleteVolume", volume_id=volume_id)
    plugin.expect_error("FAILED_PRECONDITION", "DeleteSnapshot", snapshot_id=snapshot_id)
    assert plugin.call_method("ListSnapshots", snapshot_id=snapshot_id).entries[0].snapshot.ready_to_use
    for capability, is_confirmed in [(BLOCK, True), ({"block": {}}, False)]:
        reply = plugin.call_method("ValidateVolumeCapabilities", volume_id=volume_id, volume_capabilities=[capability])
        assert reply.HasField("confirmed") == is_confirmed


def test_a_single_node_volume_is_granted_to_one_node(plugin, shared_cluster):
    volume_id = plugin.create_volume("exclusive")
    first, second = ({"volume_id": volume_id, "node_id": make_node_id(name)} for name in ("node-1", "node-2"))
    context = plugin.call_twice("ControllerPublishVolume", **first, volume_capability=BLOCK).publish_context
    expected_ports = [shared_cluster.get_node(name)["nvme_port"] for name in CONTROLLERS]
    assert [int(path["trsvcid"]) for path in json.loads(context["paths"])] == expected_ports
    assert "node-1" in plugin.expect_error("FAILED_PRECONDITION", "ControllerPublishVolume", **second,
                                           volume_capability=BLOCK)
    plugin.expect_error("FAILED_PRECONDITION", "DeleteVolume", volume_id=volume_id)

    duplicate = {"volume_id": volume_id, "node_id": "copy/nqn.2027-01.test:node-1"}
    assert "same NQN" in plugin.expect_error("FAILED_PRECONDITION", "ControllerPublishVolume", **duplicate,
                                             volume_capability=BLOCK)
    plugin.call_method("ControllerUnpublishVolume", **duplicate)
    assert list_granted_hosts(shared_cluster, "exclusive") == ["node-1"]

    shared_cluster.run_cli("volume", "rename", "exclusive", "renamed")
    plugin.call_twice("ControllerUnpublishVolume", **first)
    plugin.call_method("ControllerPublishVolume", **second, volume_capability=SHARED_BLOCK)
    assert list_granted_hosts(shared_cluster, "renamed") == ["node-2"]
    context = plugin.call_method("ControllerPublishVolume", **first, volume_capability=SHARED_BLOCK).publish_context
    assert int(context["namespace_id"]) > shared_cluster.list_volumes()["renamed"]["id"]
    assert list_granted_hosts(shared_cluster, "renamed") == ["node-1", "node-2"]
    plugin.call_twice("ControllerUnpublishVolume", volume_id=volume_id)
    assert list_granted_hosts(shared_cluster, "renamed") == []


def test_a_shared_attachment_does_not_join_an_exclusive_one(plugin, shared_cluster):
    volume_id = plugin.create_volume("mounted")
    first, *others = ({"volume_id": volume_id, "node_id": make_node_id(f"node-{index}")} for index in (1, 2, 3))
    plugin.call_method("ControllerPublishVolume", **first, volume_capability=FILE_SYSTEM)
    plugin.expect_error("ALREADY_EXISTS", "ControllerPublishVolume", **first, volume_capability=SHARED_BLOCK)
    plugin.expect_error("FAILED_PRECONDITION", "ControllerPublishVolume", **others[0], volume_capability=SHARED_BLOCK)
    assert list_granted_hosts(shared_cluster, "mounted") == ["node-1"]
    plugin.call_method("ControllerUnpublishVolume", **first)
    for attachment in (first, *others):
        plugin.call_twice("ControllerPublishVolume", **attachment, volume_capability=SHARED_BLOCK)
    assert list_granted_hosts(shared_cluster, "mounted") == ["node-1", "node-2", "node-3"]


def attach_volume(plugin, volume_id, node_id, capability=BLOCK):
    plugin.call_twice("ControllerPublishVolume", volume_id=volume_id, node_id=node_id, volume_capability=capability)


def detach_volume(plugin, volume_id, node_id):
    plugin.call_twice("ControllerUnpublishVolume", volume_id=volume_id, node_id=node_id)


@pytest.mark.parametrize("name, capability", [("rename-single", BLOCK), ("rename-shared", SHARED_BLOCK)])
def test_a_detachment_fences_a_renamed_node_but_not_its_next_attachment(plugin, shared_cluster, name, capability):
    old_id, new_id = (f"{name}-{suffix}/nqn.2027-01.test:{name}" for suffix in ("old", "new"))
    volume_id, other_id = plugin.create_volume(name), plugin.create_volume(f"{name}-other")
    attach_volume(plugin, volume_id, old_id, capability)
    shared_cluster.run_cli("host", "label", f"{name}-old", "csi/node-")
    attach_volume(plugin, other_id, new_id, capability)
    detach_volume(plugin, volume_id, old_id)
    assert list_granted_hosts(shared_cluster, name) == []

    attach_volume(plugin, volume_id, new_id, capability)
    detach_volume(plugin, volume_id, old_id)
    shared_cluster.run_cli("volume", "delete", name, "--force")
    detach_volume(plugin, volume_id, old_id)
    shared_cluster.run_cli("volume", "undelete", name)
    assert list_granted_hosts(shared_cluster, name) == [f"{name}-old"]
    detach_volume(plugin, volume_id, new_id)
    assert list_granted_hosts(shared_cluster, name) == []


def test_a_detachment_fences_the_earlier_nqns_of_a_node_but_not_a_later_one(plugin, shared_cluster):
    old_id, new_id = (f"reinstalled/nqn.2027-01.test:installation-{index}" for index in range(2))
    names = ["before-registration", "after-registration"]
    volume_ids = [plugin.create_volume(name) for name in names]
    for volume_id in volume_ids:
        attach_volume(plugin, volume_id, old_id)
    for name, volume_id in zip(names, volume_ids):
        detach_volume(plugin, volume_id, new_id)
        assert list_granted_hosts(shared_cluster, name) == []
        attach_volume(plugin, volume_id, new_id)
        detach_volume(plugin, volume_id, old_id)
        assert len(list_granted_hosts(shared_cluster, name)) == 1


def test_the_detachment_of_a_deleted_volume_outlasts_an_undelete(plugin, shared_cluster):
    node_id = make_node_id("undeleted-node")
    deleted_id = plugin.create_volume("undeleted")
    attach_volume(plugin, deleted_id, node_id)
    shared_cluster.run_cli("volume", "delete", "undeleted", "--force")
    attach_volume(plugin, plugin.create_volume("undeleted"), node_id)
    for volume_id in (deleted_id, "absent"):
        detach_volume(plugin, volume_id, node_id)
    shared_cluster.run_cli("volume", "undelete", "undeleted", "--as", "recovered")
    assert list_granted_hosts(shared_cluster, "recovered") == []
    assert list_granted_hosts(shared_cluster, "undeleted") == ["undeleted-node"]


def test_a_new_node_replaces_an_idle_host_at_the_host_limit(program, cluster):
    state_path = cluster.scratch_directory / "hosts.toml"
    state_path.write_text("".join(f'[[hosts]]\nname = "manual-{index}"\nnqn = "nqn.2027-01.test:manual-{index}"\n'
                                  for index in range(1022)))
    cluster.run_cli("apply", state_path)
    with run_controller_plugin(program, cluster) as plugin:
        attach_volume(plugin, plugin.create_volume("kept"), make_node_id("busy"))
        volume_id = plugin.create_volume("moved")
        for name in ("old", "new"):
            attach_volume(plugin, volume_id, make_node_id(name))
            detach_volume(plugin, volume_id, make_node_id(name))
    names = [host["name"] for host in cluster.run_json("host", "list")]
    assert [name for name in names if not name.startswith("manual")] == ["busy", "new"]


def test_a_volume_attaches_nowhere_else_until_its_detachment_is_in_force(program, cluster):
    with run_controller_plugin(program, cluster) as plugin, ThreadPoolExecutor() as executor:
        for index in range(4):
            plugin.create_volume(f"data-{index}")
        shards = cluster.get_status()["shards"]
        volume = next(volume for volume in cluster.list_volumes().values()
                      if shards[volume["shard"]]["log_drive_group"] == 1)
        attach_volume(plugin, volume["wwid"], make_node_id("first"))
        drive_names = DRIVES[7:11]  # Of drive group 1, so that the catalog stays writable.
        cluster.pause_nodes(*drive_names)
        executor.submit(cluster.run_cli, "host", "revoke", "first", volume["name"], check=False)
        wait_until(lambda: not list_granted_hosts(cluster, volume["name"]), "the revocation is stored")
        attachment = executor.submit(plugin.call_method, "ControllerPublishVolume", volume_id=volume["wwid"],
                                     node_id=make_node_id("second"), volume_capability=BLOCK)
        is_attached = attachment in wait([attachment], timeout=3).done and not attachment.exception()
        granted_hosts = list_granted_hosts(cluster, volume["name"])
        cluster.resume_nodes(*drive_names)
        assert (is_attached, granted_hosts) == (False, [])
        attachment.exception()
        cluster.wait_until_healthy()
        attach_volume(plugin, volume["wwid"], make_node_id("second"))


def test_volumes_are_cloned_and_deleted_while_a_controller_is_silent(program, cluster):
    with run_controller_plugin(program, cluster) as plugin:
        source_id = plugin.create_volume("source")
        snapshot_id = plugin.call_method("CreateSnapshot", source_volume_id=source_id, name="old").snapshot.snapshot_id
        cluster.pause_nodes(CONTROLLERS[1])
        cluster.wait_for_status(lambda status: {shard["owner"] for shard in status["shards"]} == {CONTROLLERS[0]},
                                "the other controller owns every shard")
        clone_id = plugin.create_volume("clone", volume_content_source={"volume": {"volume_id": source_id}})
        plugin.call_method("DeleteSnapshot", snapshot_id=snapshot_id)
        plugin.call_method("DeleteVolume", volume_id=source_id)
        assert list(cluster.list_volumes()) == ["clone"]
        with cluster.open_volume("clone"):
            wait_until(lambda: cluster.list_volumes()["clone"]["is_attached"], "the array reports the client")
            assert "attached" in plugin.expect_error("FAILED_PRECONDITION", "DeleteVolume", volume_id=clone_id)


def test_a_snapshot_and_the_deletion_of_its_volume_never_both_succeed(plugin):
    with ThreadPoolExecutor() as executor:
        for index in range(60):
            volume_id = plugin.create_volume(f"raced-{index}")
            creation = executor.submit(plugin.call_method, "CreateSnapshot", name=f"raced-{index}",
                                       source_volume_id=volume_id)
            time.sleep(index % 20 / 2000)  # Varies the step of the creation that the deletion overlaps.
            deletion = executor.submit(plugin.call_method, "DeleteVolume", volume_id=volume_id)
            codes = [error.code().name if (error := call.exception()) else "OK" for call in (creation, deletion)]
            assert codes in (["OK", "FAILED_PRECONDITION"], ["NOT_FOUND", "OK"])


def test_two_plugins_both_succeed_in_deleting_a_volume(plugin, program, shared_cluster):
    with run_controller_plugin(program, shared_cluster) as other_plugin, ThreadPoolExecutor() as executor:
        for index in range(60):
            volume_id = plugin.create_volume("deleted-twice")
            deletion = executor.submit(other_plugin.call_method, "DeleteVolume", volume_id=volume_id)
            time.sleep(index % 20 / 2000)  # Varies the overlap of the calls.
            plugin.call_method("DeleteVolume", volume_id=volume_id)
            deletion.result()
    assert "deleted-twice" not in shared_cluster.list_volumes()


def test_an_error_does_not_contain_a_malformed_token(program, shared_cluster):
    token_path = shared_cluster.scratch_directory / "two-lines.token"
    token_path.write_text(f"{shared_cluster.get_token()}\nsecond line\n")
    with run_controller_plugin(program, shared_cluster, "--token-file", token_path) as plugin:
        message = plugin.expect_error("UNAUTHENTICATED", "ListVolumes")
    assert str(token_path) in message and shared_cluster.get_token() not in message


def test_two_plugins_never_both_attach_a_single_node_volume(plugin, program, shared_cluster):
    def try_attachment(client, volume_id, node_name):
        try:
            return bool(client.call_method("ControllerPublishVolume", volume_id=volume_id, volume_capability=BLOCK,
                                           node_id=make_node_id(node_name)))
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.FAILED_PRECONDITION
            return False

    with run_controller_plugin(program, shared_cluster) as other_plugin, ThreadPoolExecutor() as executor:
        for index in range(10):
            volume_ids = [plugin.create_volume(f"contended-{index}")] * 2
            assert sum(executor.map(try_attachment, [plugin, other_plugin], volume_ids, ["left", "right"])) == 1
            assert len(list_granted_hosts(shared_cluster, f"contended-{index}")) == 1


def test_snapshots_and_clones_have_the_data_of_their_time(plugin, shared_cluster):
    volume_id = plugin.create_volume("source")
    old_data, new_data = os.urandom(MIB), os.urandom(MIB)
    shared_cluster.write_volume("source", old_data)
    snapshot_id = plugin.call_twice("CreateSnapshot", name="first", source_volume_id=volume_id).snapshot.snapshot_id
    shared_cluster.write_volume("source", new_data)

    from_snapshot = {"snapshot": {"snapshot_id": snapshot_id}}
    restored_id = plugin.create_volume("restored", GIB, volume_content_source=from_snapshot)
    plugin.create_volume("clone", volume_content_source={"volume": {"volume_id": volume_id}})
    assert shared_cluster.list_volumes()["restored"]["size_bytes"] == GIB
    assert [snapshot["snapshot"] for snapshot in shared_cluster.run_json("snapshot", "list", "source")] == ["first"]
    plugin.expect_error("ALREADY_EXISTS", "CreateSnapshot", name="first", source_volume_id=restored_id)
    plugin.expect_error("OUT_OF_RANGE", "CreateVolume", name="small", volume_capabilities=[BLOCK],
                        capacity_range={"limit_bytes": MIB}, volume_content_source=from_snapshot)

    assert "first" in plugin.expect_error("FAILED_PRECONDITION", "DeleteVolume", volume_id=volume_id)
    plugin.call_twice("DeleteSnapshot", snapshot_id=snapshot_id)
    shared_cluster.wait_for_status(lambda _: not shared_cluster.list_volumes()["source"]["is_attached"], "NBD closes")
    plugin.call_twice("DeleteVolume", volume_id=volume_id)
    assert plugin.create_volume("restored", GIB, volume_content_source=from_snapshot) == restored_id
    assert shared_cluster.read_volume("restored", MIB) == old_data
    assert shared_cluster.read_volume("clone", MIB) == new_data


def test_an_interrupted_clone_is_completed(plugin, shared_cluster):
    source = {"volume": {"volume_id": plugin.create_volume("template")}}
    plugin.create_volume("partial", GIB, volume_content_source=source)
    volume = shared_cluster.list_volumes()["partial"]
    shared_cluster.run_cli("volume", "delete", "partial")
    # The state after the clone request, before the expansion and the deletion of the temporary snapshot.
    shared_cluster.run_cli("snapshot", "create", volume["origin"].partition("@")[2], "template")
    labels = [f"--label={key}={value}" for key, value in volume["labels"].items()]
    shared_cluster.run_cli("volume", "clone", volume["origin"], "partial", *labels)

    plugin.create_volume("partial", GIB, volume_content_source=source)
    assert shared_cluster.list_volumes()["partial"]["size_bytes"] == GIB
    assert shared_cluster.run_json("snapshot", "list", "template") == []


@pytest.fixture
def clone_snapshot_collector(shared_cluster, monkeypatch, tmp_path):
    tasks = import_plugin_module("periodic_tasks", monkeypatch, tmp_path)
    client = tasks.ArrayClient(get_endpoints(shared_cluster).split(","), shared_cluster.directory / "admin.token", None)
    return tasks.CloneSnapshotCollector(client)


def create_clone_snapshot(cluster, name, volume_name):
    cluster.run_cli("snapshot", "create", name, volume_name, "--label=managed-by=csi", "--label=csi/clone=target")


def test_the_snapshot_of_an_abandoned_clone_is_deleted(plugin, shared_cluster, clone_snapshot_collector):
    plugin.call_method("CreateSnapshot", name="kept", source_volume_id=plugin.create_volume("abandoned"))
    for new_names, expected_names in [(["clone-1", "clone-2"], {"clone-1", "clone-2"}), (["clone-3"], {"clone-3"})]:
        for name in new_names:
            create_clone_snapshot(shared_cluster, name, "abandoned")
        clone_snapshot_collector.delete_abandoned_snapshots()
        snapshots = shared_cluster.run_json("snapshot", "list", "abandoned")
        assert {snapshot["snapshot"] for snapshot in snapshots} == {"kept", *expected_names}


def test_a_clone_snapshot_is_kept_while_it_is_locked_or_granted(clone_snapshot_collector, shared_cluster):
    shared_cluster.create_volumes("retained")
    for name in ["clone-locked", "clone-granted", "clone-unused"]:
        create_clone_snapshot(shared_cluster, name, "retained")
    shared_cluster.run_cli("snapshot", "lock", "clone-locked", "--for", "1d")
    shared_cluster.run_cli("host", "add", "backup-server", "--nqn", "nqn.2027-01.test:backup-server")
    shared_cluster.run_cli("host", "grant", "backup-server", "retained@clone-granted")
    for _ in range(2):
        clone_snapshot_collector.delete_abandoned_snapshots()
    snapshots = shared_cluster.run_json("snapshot", "list", "retained")
    assert {snapshot["snapshot"] for snapshot in snapshots} == {"clone-locked", "clone-granted"}


@pytest.mark.xfail(strict=False, reason="only the label managed-by or a managed volume protects a host from --prune")
def test_pruning_keeps_an_idle_node_that_was_added_by_hand(program, cluster):
    cluster.run_cli("host", "add", "node", "--nqn", "nqn.2027-01.test:node")
    with run_controller_plugin(program, cluster) as plugin:
        volume_id = plugin.create_volume("data")
        attach_volume(plugin, volume_id, make_node_id("node"))
        detach_volume(plugin, volume_id, make_node_id("node"))
    state_path = cluster.scratch_directory / "hosts.toml"
    state_path.write_text('[[hosts]]\nname = "other"\nnqn = "nqn.2027-01.test:other"\n')
    cluster.run_cli("apply", state_path, "--prune")
    assert "node" in [host["name"] for host in cluster.run_json("host", "list")]


@pytest.mark.xfail(strict=False, reason="the plugin's labels fill the catalog before the limit of 8,192 volumes")
def test_the_largest_number_of_volumes_fits_with_the_labels_of_the_plugin(program, cluster):
    parameters = {"csi.storage.k8s.io/pvc/name": "data-postgres-0", "csi.storage.k8s.io/pvc/namespace": "production"}
    with run_controller_plugin(program, cluster) as plugin:
        attach_volume(plugin, plugin.create_volume("first", parameters=parameters), make_node_id("worker-node-1"))
    labels = ", ".join(f'"{key}" = "{value}"' for key, value in cluster.list_volumes()["first"]["labels"].items())
    state_path = cluster.scratch_directory / "volumes.toml"
    for start in range(1, 8192, 1024):
        state_path.write_text("".join(f'[[volumes]]\nname = "pvc-{index:036}"\nsize = "1GiB"\nlabels = {{{labels}}}\n'
                                      for index in range(start, min(start + 1024, 8192))))
        cluster.run_cli("apply", state_path)
    assert len(cluster.list_volumes()) == 8192


def test_a_deletion_between_pages_skips_no_entry(plugin):
    volume_id = plugin.create_volume("paged")
    snapshot_ids = [plugin.call_method("CreateSnapshot", name=f"page-{index}", source_volume_id=volume_id)
                    .snapshot.snapshot_id for index in range(3)]
    first_page = plugin.call_method("ListSnapshots", source_volume_id=volume_id, max_entries=2)
    plugin.call_method("DeleteSnapshot", snapshot_id=snapshot_ids[0])
    last_page = plugin.call_method("ListSnapshots", source_volume_id=volume_id, starting_token=first_page.next_token)
    assert [entry.snapshot.snapshot_id for entry in [*first_page.entries, *last_page.entries]] == snapshot_ids
    assert not last_page.next_token
    assert volume_id in [entry.volume.volume_id for entry in plugin.call_method("ListVolumes").entries]
    plugin.expect_error("ABORTED", "ListVolumes", starting_token="invalid")


def test_concurrent_calls_succeed_across_a_controller_failure(program, cluster):
    with run_controller_plugin(program, cluster) as plugin, ThreadPoolExecutor(8) as executor:
        def provision_volume(index):
            volume_id = plugin.create_volume(f"volume-{index}")
            plugin.call_method("ControllerPublishVolume", volume_id=volume_id, node_id=make_node_id("node"),
                               volume_capability=BLOCK)
            return volume_id

        futures = [executor.submit(provision_volume, index) for index in range(32)]
        futures[0].result()
        cluster.kill_nodes(CONTROLLERS[0])
        volume_ids = {future.result() for future in futures}
    assert volume_ids == {volume["wwid"] for volume in cluster.list_volumes().values()}
    assert len(cluster.run_json("host", "list")[0]["volumes"]) == 32


def test_the_plugin_uses_tls_and_reads_a_replaced_token(program, make_cluster):
    cluster = make_cluster()
    certificate, key = create_certificate(cluster)
    cluster.start({"admin.tls_certificate_file": certificate, "admin.tls_key_file": key})
    token_path = cluster.scratch_directory / "csi.token"
    token_path.write_text(cluster.run_cli("token", "create", "reader").stdout)
    arguments = ["--endpoints", get_endpoints(cluster).replace("http:", "https:"), "--ca-file", certificate]
    with run_controller_plugin(program, cluster, *arguments, "--token-file", token_path) as plugin:
        plugin.expect_error("PERMISSION_DENIED", "CreateVolume", name="data", volume_capabilities=[BLOCK])
        token_path.write_text(cluster.run_cli("token", "create", "csi", "--role", "administrator").stdout)
        assert plugin.create_volume("data") == cluster.list_volumes()["data"]["wwid"]
