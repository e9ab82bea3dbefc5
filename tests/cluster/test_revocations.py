"""The scope of a revocation: which waiting requests it ends, and which shards it waits for."""

import contextlib
import errno
import signal
import socket
import struct
import subprocess

import pytest

from harness import CONTROLLERS, DRIVES, run_command, run_vdarray, wait_until, wait_until_stopped
from linux_guest import enter_network_namespace
from nvme_host import (HOST_NQN, create_association, encode_command, encode_write, get_namespace_id, receive_exactly,
                       receive_result)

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


def test_a_takeover_after_missed_bulk_grants_keeps_an_older_grant(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "30s"})
    leader, follower = CONTROLLERS[::1 if cluster.get_status()["controllers"][0]["is_leader"] else -1]
    names = [f"volume-{index}" for index in range(6000)]
    volume_id = cluster.create_volumes("data", *names)[0]["id"]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "add", "other", "--address", "192.0.2.1")
    cluster.run_cli("host", "grant", "db", "data")
    with create_association(cluster, follower) as association:
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "1")
        cluster.read_volume("data", 4096, controller=follower)  # Exhausts the limit.
        association.io_queue.sendall(encode_write(volume_id, NEW_DATA) + encode_command(FLUSH, volume_id))
        receive_result(association.io_queue)
        cluster.pause_nodes(follower)
        for host in ("db", "other"):
            cluster.run_cli("host", "grant", host, *names)
        cluster.kill_nodes(leader)
        cluster.resume_nodes(follower)
        cluster.read_volume(names[0], 4096, controller=follower)  # Waits for the catalog's takeover.
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
        assert receive_status(association) == 0


def test_a_takeover_by_a_follower_with_the_current_catalog_keeps_an_older_grant(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "30s"})
    leader, follower = CONTROLLERS[::1 if cluster.get_status()["controllers"][0]["is_leader"] else -1]
    names = [f"volume-{index}" for index in range(6000)]
    volume_id = cluster.create_volumes("data", *names)[0]["id"]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", "data")
    target = ["--endpoint", cluster.get_admin_url(follower), "--token-file", cluster.directory / "admin.token"]
    with create_association(cluster, follower) as association:
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "1")
        cluster.read_volume("data", 4096, controller=follower)  # Exhausts the limit.
        association.io_queue.sendall(encode_write(volume_id, NEW_DATA) + encode_command(FLUSH, volume_id))
        receive_result(association.io_queue)
        cluster.run_cli("host", "grant", "db", *names)
        for _ in range(2):  # The second read reports the version of the first to the leader.
            run_vdarray("host", "list", *target)
        cluster.pause_nodes(follower)
        for index in range(2):  # The stored catalog gets extra grants, so the next leader rewrites it.
            cluster.run_cli("host", "add", f"other-{index}", "--address", f"192.0.2.{index + 1}")
            cluster.run_cli("host", "grant", f"other-{index}", *names)
        cluster.resume_nodes(follower)
        run_vdarray("host", "list", *target)
        cluster.kill_nodes(leader)
        cluster.read_volume(names[0], 4096, controller=follower)  # Waits for the catalog's takeover.
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
        assert receive_status(association) == 0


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


def test_a_revocation_ends_nbd_streams_and_qemu_does_not_resume_after_the_next_grant(make_cluster):
    with enter_network_namespace():
        cluster = make_cluster().start()
        port = cluster.get_node(0)["nbd_port"]
        # Every new connection gets a source address that needs a grant.
        run_command("ip", "address", "add", "192.0.2.5", "dev", "lo")
        run_command(*"ip route replace table local local 127.0.0.1 dev lo src 192.0.2.5".split())
        cluster.create_volumes("data")
        cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
        cluster.run_cli("host", "grant", "db", "data")
        server = f"server.type=inet,server.host=127.0.0.1,server.port={port}"
        command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export=data,reconnect-delay=60"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        with subprocess.Popen(command, text=True, **pipes) as qemu:
            print("read 0 4k", file=qemu.stdin, flush=True)
            assert any("read 4096/4096" in line for line in qemu.stdout)
            with socket.create_connection(("127.0.0.1", port), 30) as connection, connection.makefile("rb") as stream:
                connection.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"data"))
                stream.read(28)
                cluster.run_cli("host", "revoke", "db", "data")
                final_bytes = stream.read()
            cluster.run_cli("host", "grant", "db", "data")
            assert "write failed" in qemu.communicate("write -P 1 0 4k\n", 90)[0]
        assert struct.unpack(">4xI8x", final_bytes) == (errno.ESHUTDOWN,)
        assert cluster.read_volume(cluster.get_name_with_id("data"), 4096) == bytes(4096)


def get_send_queue_size(port):
    lines = run_command("ss", "-Htn", "state", "established", "sport", f"= :{port}").stdout.splitlines()
    return sum(int(line.split()[1]) for line in lines)


@pytest.mark.parametrize("is_structured, read_size", [(True, 32 << 20), (False, 64 << 10), pytest.param(
    False, 32 << 20, marks=pytest.mark.xfail(
        strict=True, raises=ConnectionResetError, reason="see journal/qemu-resumed-after-revocation.md"))])
def test_a_revocation_replaces_unsent_replies_with_a_final_reply(isolated_network, cluster, is_structured, read_size):
    port = cluster.get_node(0)["nbd_port"]
    run_command("ip", "address", "add", "192.0.2.5", "dev", "lo")
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    cluster.run_cli("host", "grant", "db", "data")
    connection = socket.create_connection(("127.0.0.1", port), 30, ("192.0.2.5", 0))
    with connection, connection.makefile("rb") as stream:
        structured_option = struct.pack(">8sII", b"IHAVEOPT", 8, 0) if is_structured else b""
        connection.sendall(struct.pack(">I", 3) + structured_option + b"IHAVEOPT" + struct.pack(">II4s", 1, 4, b"data"))
        stream.read(48 if is_structured else 28)
        connection.sendall(struct.pack(">I20xI", 0x25609513, read_size) * ((32 << 20) // read_size))
        wait_until(lambda: get_send_queue_size(port) > 4096, "the replies fill the socket")
        cluster.run_cli("host", "revoke", "db", "data")
        wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection ends")
        output = stream.read()
    if is_structured:
        messages = [struct.pack(">IHH8xIQ", 0x668e33ef, 0, 1, 8 + (256 << 10), offset) + bytes(256 << 10)
                    for offset in range(0, 32 << 20, 256 << 10)]
    else:
        messages = [struct.pack(">I12x", 0x67446698) + bytes(read_size)] * ((32 << 20) // read_size)
    message_count = len(output) // len(messages[0])
    assert message_count < len(messages)
    has_whole_messages = output[:-16] == b"".join(messages[:message_count])
    assert has_whole_messages
    assert struct.unpack(">4xI8x", output[-16:]) == (errno.ESHUTDOWN,)


@pytest.mark.parametrize("client_state", ["unsent-replies", "disconnected"])
def test_a_revoked_qemu_without_a_final_reply_does_not_write_into_a_new_volume(isolated_network, cluster, client_state):
    port = cluster.get_node(0)["nbd_port"]
    # Every new connection gets a source address that needs a grant.
    run_command("ip", "address", "add", "192.0.2.5", "dev", "lo")
    run_command(*"ip route replace table local local 127.0.0.1 dev lo src 192.0.2.5".split())
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    cluster.run_cli("host", "grant", "db", "data")
    cluster.write_volume("data", OLD_DATA * 4096)
    server = f"server.type=inet,server.host=127.0.0.1,server.port={port}"
    command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export=data,reconnect-delay=60"]
    steps = ["read 0 4k" if client_state == "disconnected" else "aio_read 0 16M", f"sigraise {signal.SIGSTOP:d}"]
    command += [f"--cmd={step}" for step in [*steps, "write -P 1 0 4k"]]
    with subprocess.Popen(command) as qemu, contextlib.ExitStack() as stack:
        stack.callback(qemu.kill)
        wait_until_stopped(qemu.pid)
        if client_state == "disconnected":
            cluster.kill_nodes(CONTROLLERS[0])
            cluster.start_node(CONTROLLERS[0])
            cluster.wait_until_healthy()
        else:
            wait_until(lambda: get_send_queue_size(port) > 4096, "the reply fills the socket")
        cluster.run_cli("host", "revoke", "db", "data")
        cluster.run_cli("volume", "delete", "data", "--force")
        cluster.create_volumes("data")
        cluster.run_cli("host", "grant", "db", "data")
        qemu.send_signal(signal.SIGCONT)
        qemu.wait(90)
    if any(cluster.read_volume(cluster.get_name_with_id("data"), 4096)):
        pytest.fail("the client of the revoked volume wrote into the new one")


def test_a_revocation_ends_a_write_that_waits_behind_a_limit(cluster):
    volume_id = cluster.create_volumes("data")[0]["id"]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", "data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "1")
    with create_association(cluster, 0) as association:
        association.read_data(volume_id, 4096, 0)  # Exhausts the limit.
        association.io_queue.sendall(encode_write(volume_id, NEW_DATA) + encode_command(FLUSH, volume_id))
        receive_result(association.io_queue)
        cluster.run_cli("host", "revoke", "db", "data")
        assert receive_status(association) != 0


def test_a_write_that_the_network_delays_past_a_revocation_and_the_next_grant_is_refused(cluster):
    volume_id = cluster.create_volumes("data")[0]["id"]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", "data")
    with create_association(cluster, 0) as association:
        association.write_data(volume_id, OLD_DATA)
        delayed_write = encode_write(volume_id, NEW_DATA)
        for verb in ("revoke", "grant"):
            cluster.run_cli("host", verb, "db", "data")
        association.io_queue.sendall(delayed_write)
        assert receive_status(association) != 0
        assert association.read_data(get_namespace_id(cluster, "db", "data"), len(OLD_DATA), 0) == OLD_DATA
