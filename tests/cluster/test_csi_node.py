"""The node service of vdarray-csi in a Linux guest, through gRPC."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from attached_guest import HOST_NAME, HOST_NQN, AttachedGuest, register_guest
from csi_plugin import BLOCK, FILE_SYSTEM, SHARED_BLOCK, CsiClient, get_endpoints, run_controller_plugin, unpack_plugin
from guest_image import LINUX_6_12, build_guest_image
from harness import CONTROLLERS, GIB, MIB
from linux_guest import get_gateway_address

RELAY_PORT = 7000
# Only ends a hang. Under emulation on a loaded host, the boot, the plugin's start and a staging can each take minutes.
GUEST_TIMEOUT_SECONDS = 600
XFS = FILE_SYSTEM | {"mount": {"fs_type": "xfs", "mount_flags": ["noatime", "noexec"]}}


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    return unpack_plugin(tmp_path_factory.mktemp("csi"))


@pytest.fixture(scope="module")
def image(tmp_path_factory, program):
    """Module scope makes the download precede isolated_network."""
    return build_guest_image(tmp_path_factory.mktemp("guest"), LINUX_6_12, extra_modules=["xfs", "dm_mod"],
                             extra_directory=program.parents[1])


class CsiNode:
    """Makes the calls of an orchestrator for the guest."""

    def __init__(self, guest, controller_plugin, node_plugin):
        self.guest = guest
        self.controller_plugin = controller_plugin
        self.plugin = node_plugin
        self.node_id = node_plugin.call_method("NodeGetInfo").node_id

    def attach_volume(self, volume_id, capability):
        """Returns the fields of NodeStageVolume."""
        fields = {"volume_id": volume_id, "volume_capability": capability}
        reply = self.controller_plugin.call_method("ControllerPublishVolume", node_id=self.node_id, **fields)
        paths = json.loads(reply.publish_context["paths"])
        paths = [path | {"traddr": get_gateway_address(index)} for index, path in enumerate(paths)]
        context = dict(reply.publish_context) | {"paths": json.dumps(paths)}
        return fields | {"publish_context": context, "staging_target_path": f"/mnt/{volume_id}"}

    def publish_volume(self, volume_id, capability, target_path):
        """Returns the fields of NodeStageVolume."""
        fields = self.attach_volume(volume_id, capability)
        self.plugin.call_twice("NodeStageVolume", **fields)
        self.plugin.call_twice("NodePublishVolume", volume_id=volume_id, volume_capability=capability,
                               staging_target_path=fields["staging_target_path"], target_path=target_path)
        return fields

    def unstage_volume(self, volume_id, *target_paths):
        for path in target_paths:
            self.plugin.call_twice("NodeUnpublishVolume", volume_id=volume_id, path=path)
        self.plugin.call_twice("NodeUnstageVolume", volume_id=volume_id, path=f"/mnt/{volume_id}")
        self.guest.run_command(f"! grep {volume_id} /proc/mounts && ! ls -d {' '.join(target_paths)}")

    def expand_volume(self, volume_id, path, size_bytes):
        fields = {"volume_id": volume_id, "capacity_range": {"required_bytes": size_bytes}}
        self.controller_plugin.call_method("ControllerExpandVolume", **fields)
        assert self.plugin.call_twice("NodeExpandVolume", volume_path=path, **fields).capacity_bytes == size_bytes

    def get_total_bytes(self, volume_id, path):
        return self.plugin.call_method("NodeGetVolumeStats", volume_id=volume_id, path=path).usage[0].total


@pytest.fixture
def node(image, program, isolated_network, cluster):
    """The guest's host has a secret, and its plugin has a read-only token."""
    register_guest(cluster)
    secret = cluster.run_cli("host", "add-secret", HOST_NAME).stdout
    token = cluster.run_cli("token", "create", "csi-node").stdout.strip()
    endpoints = get_endpoints(cluster).replace("127.0.0.1", get_gateway_address(0))
    with (AttachedGuest(image, cluster, timeout=GUEST_TIMEOUT_SECONDS) as guest,
          run_controller_plugin(program, cluster) as controller_plugin):
        guest.run_command(f"echo {HOST_NQN} >/etc/nvme/hostnqn; echo {token} >/tmp/token")
        guest.run_command(f"cat >/etc/nvme/vdarray.secret <<'END'\n{secret}END")
        guest.run_command(f"/extra/bin/vdarray-csi node --listen unix:///tmp/csi.sock --endpoints {endpoints} "
                          "--token-file /tmp/token --node-name guest >/dev/console 2>&1 &")
        guest.run_command("until [ -S /tmp/csi.sock ]; do sleep 0.5; kill -0 $! || break; done; kill -0 $!")
        guest.run_command(f"socat TCP-LISTEN:{RELAY_PORT},fork UNIX-CONNECT:/tmp/csi.sock >/dev/console 2>&1 &")
        guest.forward_port(RELAY_PORT)
        with grpc.insecure_channel(f"127.0.0.1:{RELAY_PORT}", [("grpc.enable_http_proxy", 0)]) as channel:
            yield CsiNode(guest, controller_plugin, CsiClient(program, channel, GUEST_TIMEOUT_SECONDS))


def check_file_system_life_cycle(node, name, capability):
    volume_id = node.controller_plugin.create_volume(name, 512 * MIB)
    fields = node.publish_volume(volume_id, capability, "/tmp/writer")
    node.guest.run_command("echo payment >/tmp/writer/file && sync /tmp/writer/file")
    publication = {key: value for key, value in fields.items() if key != "publish_context"} | {"readonly": True}
    node.plugin.expect_error("ALREADY_EXISTS", "NodePublishVolume", target_path="/tmp/writer", **publication)
    node.plugin.call_twice("NodePublishVolume", target_path="/tmp/reader", **publication)
    node.guest.run_command("grep payment /tmp/reader/file && ! touch /tmp/reader/file")
    for flag in capability["mount"].get("mount_flags", []):
        node.guest.run_command(f"grep ' /tmp/reader .*{flag}' /proc/mounts")
    node.expand_volume(volume_id, "/tmp/writer", GIB)
    assert node.get_total_bytes(volume_id, "/tmp/writer") > 0.8 * GIB

    source = {"volume": {"volume_id": volume_id}}
    clone_id = node.controller_plugin.create_volume(f"{name}-clone", 2 * GIB, volume_content_source=source)
    node.publish_volume(clone_id, capability, "/tmp/clone")
    assert node.get_total_bytes(clone_id, "/tmp/clone") > 1.6 * GIB
    node.unstage_volume(volume_id, "/tmp/writer", "/tmp/reader")
    node.guest.run_command("grep payment /tmp/clone/file")
    node.unstage_volume(clone_id, "/tmp/clone")
    node.plugin.expect_error("FAILED_PRECONDITION", "NodePublishVolume", target_path="/tmp/reader", **publication)


def test_file_systems_are_published_expanded_and_cloned(node):
    check_file_system_life_cycle(node, "ext4", FILE_SYSTEM)
    check_file_system_life_cycle(node, "xfs", XFS)
    node.guest.assert_no_io_errors()


def test_written_volumes_are_never_formatted_and_detached_ones_are_fenced(node, cluster):
    # Only the last block has data, which no probe for a file system recognizes.
    volume_id = node.controller_plugin.create_volume("written")
    expected_data = bytes(64 * MIB - 4096) + os.urandom(4096)
    cluster.write_volume("written", expected_data[-4096:], offset=64 * MIB - 4096)
    fields = node.attach_volume(volume_id, FILE_SYSTEM)
    assert "has data" in node.plugin.expect_error("FAILED_PRECONDITION", "NodeStageVolume", **fields)
    assert cluster.read_volume("written", 64 * MIB) == expected_data

    # A repeated request has the publish context from the time when the volume was blank.
    volume_id = node.controller_plugin.create_volume("damaged")
    fields = node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.unstage_volume(volume_id, "/tmp/target")
    assert "ext4" in node.plugin.expect_error("FAILED_PRECONDITION", "NodeStageVolume",
                                              **fields | {"volume_capability": XFS})
    cluster.write_volume("damaged", bytes(4096))
    assert "has data" in node.plugin.expect_error("FAILED_PRECONDITION", "NodeStageVolume", **fields)
    assert cluster.read_volume("damaged", 4096) == bytes(4096)

    volume_id = node.controller_plugin.create_volume("raw")
    node.publish_volume(volume_id, BLOCK, "/tmp/device")
    node.expand_volume(volume_id, "/tmp/device", GIB)
    assert node.get_total_bytes(volume_id, "/tmp/device") == GIB
    write_command = "echo {} | dd of=/tmp/device bs=4096 conv=sync,nocreat oflag=direct"
    node.guest.run_command(write_command.format("first"))
    node.controller_plugin.call_method("ControllerUnpublishVolume", volume_id=volume_id, node_id=node.node_id)
    node.guest.run_command("! " + write_command.format("later"))
    assert cluster.read_volume("raw", 4096).startswith(b"first")
    node.unstage_volume(volume_id, "/tmp/device")


def test_a_path_is_connected_when_its_controller_returns(node, cluster):
    cluster.kill_nodes(CONTROLLERS[0])
    volume_id = node.controller_plugin.create_volume("data")
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    cluster.start_node(CONTROLLERS[0])
    node.guest.wait_for_device("data")
    cluster.wait_until_healthy()
    cluster.kill_nodes(CONTROLLERS[1])
    node.guest.run_command("echo payment >/tmp/target/file && sync /tmp/target/file")
    node.unstage_volume(volume_id, "/tmp/target")
    node.guest.assert_no_io_errors()


def test_a_volume_that_reuses_the_device_name_is_not_formatted(node, cluster):
    blank_id, written_id = (node.controller_plugin.create_volume(name) for name in ("blank", "written"))
    expected_data = os.urandom(MIB)
    cluster.write_volume("written", expected_data)
    fields = node.attach_volume(blank_id, FILE_SYSTEM)
    # The FIFO blocks the staging between the device lookup and the array's answer, as a controller failure can.
    node.guest.run_command("mv /tmp/token /tmp/saved-token && mkfifo /tmp/token")
    with ThreadPoolExecutor() as executor:
        staging = executor.submit(node.plugin.call_method, "NodeStageVolume", **fields)
        node.guest.run_command("exec 7>/tmp/token")
        node.controller_plugin.call_method("ControllerUnpublishVolume", volume_id=blank_id, node_id=node.node_id)
        node.guest.run_command(f"while grep -qs {blank_id} /sys/block/*/wwid; do sleep 0.1; done")
        node.plugin.call_method("NodeStageVolume", **node.attach_volume(written_id, BLOCK))
        node.guest.run_command("cat /tmp/saved-token >&7; mv /tmp/saved-token /tmp/token; exec 7>&-")
        error = staging.exception()
    assert cluster.read_volume("written", MIB) == expected_data
    assert error.code() == grpc.StatusCode.NOT_FOUND, error.details()


def test_a_published_device_serves_only_the_current_data_of_its_volume(node, cluster):
    first_id, second_id = (node.controller_plugin.create_volume(name) for name in ("first", "second"))
    node.publish_volume(first_id, SHARED_BLOCK, "/tmp/first")
    for text in ("earlier", "later"):
        cluster.write_volume("first", text.encode().ljust(4096))
        node.guest.run_command(f"head -c 4096 /tmp/first | grep -q {text}")

    detach_volume(node, first_id)
    expected_data = b"second".ljust(4096)
    cluster.write_volume("second", expected_data)
    node.publish_volume(second_id, BLOCK, "/tmp/second")
    node.guest.run_command("head -c 4096 /tmp/second | grep -q second")
    node.guest.run_command("! head -c 4096 /tmp/first | grep -q second")
    node.guest.run_command("! dd if=/dev/zero of=/tmp/first bs=4096 count=1 conv=nocreat oflag=direct")
    assert cluster.read_volume("second", 4096) == expected_data

    # The file of the ended attachment stays fenced beside a new one.
    node.publish_volume(first_id, SHARED_BLOCK, "/tmp/again")
    node.guest.run_command("head -c 4096 /tmp/again | grep -q later && ! head -c 4096 /tmp/first | grep -q later")
    node.unstage_volume(first_id, "/tmp/first", "/tmp/again")
    node.unstage_volume(second_id, "/tmp/second")
    node.guest.run_command("! ls /sys/block | grep dm-")


def detach_volume(node, volume_id):
    node.controller_plugin.call_method("ControllerUnpublishVolume", volume_id=volume_id, node_id=node.node_id)
    node.guest.run_command(f"while grep -qs {volume_id} /sys/block/*/wwid; do sleep 0.1; done")


def test_unstaging_writes_the_files_of_a_file_system_that_stays_mounted(node, cluster):
    volume_id = node.controller_plugin.create_volume("data")
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.guest.run_command("echo 0 >/proc/sys/vm/dirty_writeback_centisecs")  # Only unstaging may write the file.
    node.guest.run_command("mkdir /tmp/copy && mount --bind /tmp/target /tmp/copy && echo payment >/tmp/target/file")
    cluster.pause_nodes(*CONTROLLERS)  # Only unstaging needs the array.
    node.plugin.call_method("NodeUnpublishVolume", volume_id=volume_id, path="/tmp/target")
    cluster.resume_nodes(*CONTROLLERS)
    node.plugin.call_method("NodeUnstageVolume", volume_id=volume_id, path=f"/mnt/{volume_id}")
    cluster.wait_until_healthy()
    detach_volume(node, volume_id)
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.guest.run_command("grep payment /tmp/target/file")


def test_ext4_without_a_journal_is_repaired_after_the_loss_of_its_node(node, cluster):
    volume_id = cluster.create_volumes("small", size="7MiB")[0]["wwid"]
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.guest.run_command("touch /tmp/target/log; sync; yes payment | head -c 1000000 >/tmp/expected")
    node.guest.run_command("dd if=/tmp/expected of=/tmp/target/ledger bs=1M conv=fsync && sync /tmp/target")
    detach_volume(node, volume_id)
    node.unstage_volume(volume_id, "/tmp/target")
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.guest.run_command("yes other | head -c 8000000 >>/tmp/target/log; sync; echo 3 >/proc/sys/vm/drop_caches")
    node.guest.run_command("cmp /tmp/expected /tmp/target/ledger")

    # A file system that stays mounted is not clean either, and e2fsck refuses it.
    node.guest.run_command("mkdir /tmp/copy && mount --bind /tmp/target /tmp/copy")
    node.unstage_volume(volume_id, "/tmp/target")
    node.publish_volume(volume_id, FILE_SYSTEM, "/tmp/target")
    node.guest.run_command("cmp /tmp/expected /tmp/target/ledger")
