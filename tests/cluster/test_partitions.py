"""Packets between nodes are dropped under checked load. Each test has a network namespace of its own."""

import contextlib
import ctypes
import os
import shutil
import tomllib

import nbd
import pytest
from checked_load import run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, run_command, wait_until
from nbd_host import connect_host
from nvme_host import HOST_NQN, RESPONSE, create_association, encode_read, encode_write, receive_exactly

CLONE_NEWNET = 0x40000000
HOST_ADDRESS = "192.0.2.5"  # A loopback address needs no grant.
# All nodes have one address, so each controller runs with its own group id, which marks the connections that it opens.
GROUP_IDS = dict(zip(CONTROLLERS, (61000, 61001)))
MARK_RULES = "\n".join(f"meta skgid {value} ct state new ct mark set {value}" for value in GROUP_IDS.values())
RULESET = f"""
table inet partition {{
    chain marks {{
        type filter hook output priority 0
        {MARK_RULES}
    }}
    chain drops {{
        type filter hook input priority 0
    }}
}}
"""


class Partitioner:
    def __init__(self, cluster):
        self._ports = {}
        config = tomllib.loads(cluster.config_path.read_text())
        for node in config["controllers"]:
            last_port = node["peer_port"] + config["controller"]["worker_count"]
            self._ports[node["name"]] = f"{node['peer_port']}-{last_port}"
        for node in config["drives"]:
            self._ports[node["name"]] = f"{{ {node['log_port']}, {node['bulk_port']} }}"

    def drop_packets(self, senders, receivers, is_symmetric=True):
        links = [(sender, receiver) for sender in senders for receiver in receivers]
        if is_symmetric:
            links += [link[::-1] for link in links]
        rules = []
        for sender, receiver in links:
            if sender in GROUP_IDS:
                rules.append(f"ct mark {GROUP_IDS[sender]} tcp dport {self._ports[receiver]}")
            if receiver in GROUP_IDS:
                rules.append(f"ct mark {GROUP_IDS[receiver]} tcp sport {self._ports[sender]}")
        run_command("nft", "-f", "-", input="".join(f"add rule inet partition drops {rule} drop\n" for rule in rules))

    def heal_links(self):
        run_command("nft", "flush chain inet partition drops")


@pytest.fixture
def network_namespace():
    """Moves this thread, and so the processes that it starts, to a new network namespace."""
    if shutil.which("nft") is None or shutil.which("ip") is None:
        pytest.skip("needs the packages nftables and iproute2")
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"needs root to create a network namespace: {os.strerror(ctypes.get_errno())}")
        try:
            run_command("ip", "link", "set", "lo", "up")
            result = run_command("nft", "-f", "-", input=RULESET, check=False)
            if result.returncode != 0:
                pytest.skip(f"needs a kernel with nftables and connection tracking: {result.stderr}")
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def cluster(network_namespace, make_cluster):
    cluster = make_cluster().start({"store.flush_age": "1s"})
    cluster.kill_nodes(*CONTROLLERS)
    for name, group_id in GROUP_IDS.items():
        cluster.start_node(name, group=group_id)
    cluster.wait_until_healthy()
    return cluster


def get_epochs(status):
    return [(shard["owner"], shard["epoch"]) for shard in status["shards"]]


@pytest.mark.parametrize(
    "senders, receivers, is_symmetric, expected_owner",
    [
        pytest.param(CONTROLLERS[:1], CONTROLLERS[1:], True, CONTROLLERS[0], id="between_controllers"),
        pytest.param(CONTROLLERS[1:], CONTROLLERS[:1], False, CONTROLLERS[0], id="one_way_between_controllers"),
        pytest.param(CONTROLLERS[:1], CONTROLLERS[1:] + DRIVES, True, CONTROLLERS[1], id="leader_isolated"),
        pytest.param(DRIVES, CONTROLLERS[:1], False, CONTROLLERS[1], id="one_way_from_all_drives"),
        pytest.param(CONTROLLERS[:1], DRIVES[:3], True, None, id="leader_from_three_catalog_drives"),
        pytest.param(CONTROLLERS[1:], DRIVES[7:], True, None, id="follower_from_one_group"),
        pytest.param(CONTROLLERS[:1], DRIVES[7:9], True, None, id="leader_from_two_drives"),
    ],
)
def test_partition_gives_stable_ownership_and_service(cluster, senders, receivers, is_symmetric, expected_owner):
    partitioner = Partitioner(cluster)
    with run_checked_load(cluster) as load:
        partitioner.drop_packets(senders, receivers, is_symmetric)
        if expected_owner is not None:
            wait_until_sole_owner(cluster, expected_owner)
        load.wait_for_seconds(2)
        load.wait_for_service()
        settled = cluster.wait_for_health("degraded")
        load.wait_for_seconds(3)
        assert get_epochs(cluster.get_status()) == get_epochs(settled), "ownership keeps changing"
    # The first load has read every volume back during the partition.
    with run_checked_load(cluster):
        partitioner.heal_links()
        wait_until_balanced(cluster)


def is_nbd_request_successful(handle, cookie):
    with contextlib.suppress(nbd.Error):
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
        return True
    return False


def is_nvme_command_successful(association):
    with contextlib.suppress(ConnectionError):
        while association.wait_for_input() is association.admin_queue:
            receive_exactly(association.admin_queue, 24)
            association.send_event_request()
        header = receive_exactly(association.io_queue, 24)
        return header[0] != RESPONSE or header[22:] == bytes(2)
    return False


@pytest.mark.parametrize("command", ["host revoke db first second", "host remove db", "volume delete --force"])
@pytest.mark.parametrize("drives", [[], DRIVES], ids=["from_peer", "from_all"])
@pytest.mark.parametrize("victim", CONTROLLERS)
def test_a_partitioned_controller_serves_no_request_after_access_ends(cluster, victim, drives, command):
    old_data, new_data = b"a" * 4096, b"b" * 4096
    cluster.create_volumes("first", "second")
    volumes = cluster.list_volumes()
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN, "--address", HOST_ADDRESS, "--multi-conn")
    cluster.run_cli("host", "grant", "db", *volumes)
    run_command("ip", "address", "add", HOST_ADDRESS, "dev", "lo")
    with contextlib.ExitStack() as stack:
        handles, commands = [], []
        for name, volume in volumes.items():
            for controller in CONTROLLERS:
                handles.append(connect_host(cluster, name, controller, HOST_ADDRESS))
                handles[-1].pwrite(old_data, 0)
                for pdu in encode_read(volume["id"], 4096), encode_write(volume["id"], new_data):
                    association = create_association(cluster, controller, host_address=HOST_ADDRESS)
                    commands.append((stack.enter_context(association), pdu))
        partitioner = Partitioner(cluster)
        partitioner.drop_packets([victim], [name for name in CONTROLLERS if name != victim] + drives)
        for suffix in [[name] for name in volumes] if command.startswith("volume") else [[]]:
            # A command that reaches a leader without drives fails.
            wait_until(lambda: cluster.run_cli(*command.split(), *suffix, check=False).returncode == 0,
                       f"`{command}` succeeds")
        requests = []
        for handle in handles:
            with contextlib.suppress(nbd.Error):
                requests.append((handle, handle.aio_pread(nbd.Buffer(4096), 0)))
                requests.append((handle, handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(new_data)), 0)))
        for association, pdu in commands:
            with contextlib.suppress(ConnectionError):
                association.io_queue.sendall(pdu)
        cluster.wait_for_health("degraded")
        partitioner.heal_links()
        assert not any(is_nbd_request_successful(*request) for request in requests)
        assert not any(is_nvme_command_successful(association) for association, _ in commands)
        cluster.wait_until_healthy()
    if command.startswith("host"):
        assert [cluster.read_volume(name, 4096) for name in volumes] == [old_data] * len(volumes)
