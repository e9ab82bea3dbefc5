"""The scope of a revocation: which waiting requests it ends, and which shards it waits for."""

import struct

import pytest

from harness import CONTROLLERS, DRIVES, wait_until_stopped
from nvme_host import HOST_NQN, create_association, encode_command, encode_write, receive_exactly, receive_result

FLUSH = 0x00
OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def receive_status(association):
    while association.wait_for_input() is association.admin_queue:
        receive_result(association.admin_queue)
        association.send_event_request()
    return struct.unpack("<22xH", receive_exactly(association.io_queue, 24))[0]


@pytest.mark.parametrize("fault", ["follower-paused", "leader-killed"])
def test_many_grants_neither_revive_a_revoked_write_nor_fail_another(make_cluster, fault):
    cluster = make_cluster().start({"array.failure_timeout": "30s"})
    leader, follower = CONTROLLERS[::1 if cluster.get_status()["controllers"][0]["is_leader"] else -1]
    volumes = cluster.create_volumes("first", "second")
    revoked, kept = volumes[::1 if cluster.list_volumes()["first"]["owner"] == leader else -1]
    other_names = [f"volume-{index}" for index in range(4000)]
    cluster.create_volumes(*other_names)
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", "first", "second")
    with create_association(cluster, follower) as association:
        for volume in volumes:
            association.write_data(volume["id"], OLD_DATA)
            cluster.run_cli("volume", "limit", volume["name"], "--bandwidth", "1")
            cluster.read_volume(volume["name"], 4096, controller=follower)  # Exhausts the limit.
        for volume in volumes:
            association.io_queue.sendall(encode_write(volume["id"], NEW_DATA))
        association.io_queue.sendall(encode_command(FLUSH, kept["id"]))
        receive_result(association.io_queue)
        if fault == "follower-paused":
            cluster.pause_nodes(follower)
            wait_until_stopped(cluster.get_node(follower)["pid"])
        for verb in ("revoke", "grant"):
            cluster.run_cli("host", verb, "db", revoked["name"])
        for index in range(3):
            cluster.run_cli("host", "add", f"other-{index}", "--address", f"192.0.2.{index + 1}")
            cluster.run_cli("host", "grant", f"other-{index}", *other_names)
        if fault == "follower-paused":
            cluster.resume_nodes(follower)
        else:
            cluster.kill_nodes(leader)
            cluster.read_volume(other_names[0], 4096, controller=follower)  # Waits for the catalog's takeover.
        for volume in volumes:
            cluster.run_cli("volume", "limit", volume["name"], "--bandwidth", "0")
        statuses = [receive_status(association) for _ in volumes]
    assert cluster.read_volume(revoked["name"], 4096, controller=follower) == OLD_DATA
    assert cluster.read_volume(kept["name"], 4096, controller=follower) == NEW_DATA
    assert statuses.count(0) == 1


def test_host_remove_waits_only_for_the_shards_of_its_grants_and_unconfirmed_revocations(cluster):
    cluster.create_volumes("online", "offline")
    assert cluster.get_status()["shards"][cluster.list_volumes()["offline"]["shard"]]["log_drive_group"] == 1
    for index, (host, volume) in enumerate([("unrelated", "online"), ("former", "offline"), ("current", "offline")]):
        cluster.run_cli("host", "add", host, "--address", f"192.0.2.{index + 1}")
        cluster.run_cli("host", "grant", host, volume)
    cluster.run_cli("host", "revoke", "former", "offline")
    cluster.pause_nodes(*DRIVES[7:11])
    assert "has not confirmed that it is in force" in cluster.get_cli_error("host", "remove", "current")
    cluster.run_cli("host", "remove", "unrelated")
    cluster.run_cli("host", "remove", "former")
    assert [(host["name"], host["volumes"]) for host in cluster.run_json("host", "list")] == [("current", [])]
    cluster.resume_nodes(*DRIVES[7:11])
    cluster.wait_until_healthy()
    cluster.run_cli("host", "remove", "current")
    assert cluster.run_json("host", "list") == []
