"""An NBD client that may reconnect reaches neither the next volume of its name nor the next grant."""

import re
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from checked_load import wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, KIB, run_command, wait_until
from nbd_host import HOST_ADDRESSES, connect_host, register_host
from test_access_changes import abandon_command, deliver_request
from test_nbd_limits import NBD_DISCONNECT, NBD_REQUEST_MAGIC, NBD_WRITE, open_socket

pytestmark = pytest.mark.usefixtures("isolated_network")


def replace_volume(cluster):
    cluster.run_cli("volume", "delete", "data", "--force")
    cluster.create_volumes("data")
    cluster.run_cli("host", "grant", "db", "data")


def replace_grant(cluster):
    for verb in ("revoke", "grant"):
        cluster.run_cli("host", verb, "db", "data")


def replace_host(cluster):
    cluster.run_cli("host", "remove", "db")
    register_host(cluster, "data", addresses=HOST_ADDRESSES[1:])


def check_export_is_refused(cluster, name):
    for controller in CONTROLLERS:
        for address in HOST_ADDRESSES:
            with pytest.raises(nbd.Error):
                connect_host(cluster, name, controller, address)


@pytest.fixture
def volume_id(cluster):
    volume, = cluster.create_volumes("data")
    register_host(cluster, "data")
    return volume["id"]


@pytest.mark.parametrize("replace", [replace_volume, replace_grant, replace_host])
def test_a_disconnected_client_is_refused_until_its_session_is_cleared(cluster, volume_id, replace):
    connect_host(cluster, "data")
    cluster.stop()
    replace(cluster.start())
    cluster.stop()
    cluster.start().wait_until_healthy()
    for name in ["data", "data?client=vm&generation=9"]:
        check_export_is_refused(cluster, name)
    register_host(cluster, "data", name="peer", addresses=["192.0.2.7"])
    connect_host(cluster, "data", address="192.0.2.7").shutdown()
    connect_host(cluster, f"data?id={cluster.list_volumes()['data']['id']}", address=HOST_ADDRESSES[1]).shutdown()
    assert cluster.run_json("host", "clear-sessions", "db", "other") == []
    check_export_is_refused(cluster, "data")
    expected_sessions = [{"export_name": "data", "volume_id": volume_id, "host": "db", "address": HOST_ADDRESSES[0],
                          "connection_count": 1, "is_outdated": True}]
    assert cluster.run_json("host", "sessions") == expected_sessions
    assert cluster.run_json("host", "clear-sessions", "db") == expected_sessions
    connect_host(cluster, "data", 1, HOST_ADDRESSES[1]).pwrite(bytes(4 * KIB), 0)


@pytest.mark.parametrize("replace", [replace_volume, replace_grant])
def test_a_session_ends_only_when_every_connection_has_sent_a_disconnect_request(cluster, volume_id, replace):
    for handle in [connect_host(cluster, "data", controller) for controller in CONTROLLERS]:
        handle.shutdown()
    replace(cluster)
    assert cluster.run_json("host", "sessions") == []
    connect_host(cluster, "data")
    connect_host(cluster, "data").shutdown()
    assert cluster.run_json("host", "clear-sessions", "db") == []
    replace(cluster)
    check_export_is_refused(cluster, "data")


def test_a_disconnect_request_after_the_deletion_ends_the_session_unless_it_is_a_payload(cluster, volume_id):
    disconnect = struct.pack(">IHH20x", NBD_REQUEST_MAGIC, 0, NBD_DISCONNECT)
    write = struct.pack(">IHH16xI", NBD_REQUEST_MAGIC, 0, NBD_WRITE, 128 * len(disconnect)) + 128 * disconnect
    inputs = [(write, 56)] + [(write + disconnect, split_offset) for split_offset in (0, 10, 28, 100)]
    connections = [open_socket(cluster, "data") for _ in inputs]
    for connection, (data, split_offset) in zip(connections, inputs):
        connection.sendall(data[:split_offset])
    cluster.run_cli("volume", "delete", "data", "--force")
    for connection, (data, split_offset) in zip(connections, inputs):
        with connection:
            connection.recv(16)
            connection.sendall(data[split_offset:])
    wait_until(lambda: [entry["connection_count"] for entry in cluster.run_json("host", "sessions")] == [1],
               "only the first connection is counted", timeout=10)


@pytest.mark.parametrize("survivor", [0, 1])
def test_a_reconnection_after_a_takeover_needs_no_update_and_keeps_its_session(cluster, volume_id, survivor):
    surviving_handle = connect_host(cluster, "data", survivor)
    connect_host(cluster, "data", 1 - survivor)
    cluster.kill_nodes(CONTROLLERS[1 - survivor])
    wait_until_sole_owner(cluster, CONTROLLERS[survivor])
    handles = []
    for _ in range(2):
        handles.append(connect_host(cluster, "data", survivor))
        handles[-1].pwrite(bytes(4 * KIB), 0)
    assert cluster.run_json("host", "sessions")[0]["connection_count"] == 2
    surviving_handle.shutdown()
    with pytest.raises(nbd.Error):
        handles[0].pwrite(bytes(4 * KIB), 0)
    replace_volume(cluster)
    with pytest.raises(nbd.Error):
        connect_host(cluster, "data", survivor)


def test_an_export_name_with_an_id_opens_neither_another_grant_nor_another_volume(cluster, volume_id):
    for query in ["id=", "id=x", f"id={2**32 + volume_id}", f"id={volume_id}&id={volume_id}", "id=1&client=vm"]:
        check_export_is_refused(cluster, f"data?{query}")
    connect_host(cluster, f"data?id={volume_id}&client=vm&generation=1")
    for replace in (replace_grant, replace_volume):
        replace(cluster)
        check_export_is_refused(cluster, f"data?id={volume_id}")
    cluster.run_cli("volume", "purge", "data")
    wait_until(lambda: cluster.run_json("host", "sessions") == [], "the session ends", timeout=10)


def test_the_refusal_of_a_loopback_client_names_an_export_and_a_command_that_proceed(cluster, volume_id):
    connect_host(cluster, "data", address="127.0.0.1")
    replace_volume(cluster)
    error = run_command("qemu-img", "info", cluster.get_nbd_uri("data"), check=False).stderr
    command, export_name = re.search(r"`vdarray (.*)`, or open (\S+)", error).groups()
    assert cluster.read_volume(export_name.replace("?", "%3F"), 4 * KIB) == bytes(4 * KIB)
    assert "neither a host nor an IP address" in cluster.get_cli_error("host", "clear-sessions", "unknown")
    cluster.run_cli(*command.split())
    assert cluster.read_volume("data", 4 * KIB) == bytes(4 * KIB)


def test_a_delayed_request_does_not_clear_a_session_that_was_outdated_later(cluster, volume_id):
    connect_host(cluster, "data")
    request = abandon_command(cluster, "host", "clear-sessions", "db")
    replace_grant(cluster)
    assert deliver_request(cluster, request).startswith(b"HTTP/1.1 412")
    check_export_is_refused(cluster, "data")


def test_a_connection_that_opens_while_the_catalog_is_read_only_is_recorded_later(cluster, volume_id):
    cluster.kill_nodes(*DRIVES[:3])
    cluster.wait_for_health("stalled")
    assert connect_host(cluster, "data").pread(4 * KIB, 0) == bytes(4 * KIB)
    cluster.start().wait_until_healthy()
    wait_until(lambda: cluster.run_json("host", "sessions"), "the session is stored")
    replace_volume(cluster)
    check_export_is_refused(cluster, "data")


def test_a_full_catalog_stores_400_sessions_and_still_revokes_and_deletes(cluster):
    names = ["data", *(f"volume-{index}" for index in range(4000))]
    cluster.create_volumes(*names)
    register_host(cluster, *names)
    for index in range(200):
        cluster.run_cli("host", "add", f"other-{index}", "--nqn", f"nqn.2027-01.test:{index}")
        if (result := cluster.run_cli("host", "grant", f"other-{index}", *names, check=False)).returncode != 0:
            break
    assert "the catalog would take" in result.stderr
    with ThreadPoolExecutor(400) as executor:
        list(executor.map(lambda name: connect_host(cluster, name).pwrite(bytes(4 * KIB), 0), names[:400]))
    cluster.run_cli("host", "revoke", "other-0", *names)
    replace_volume(cluster)
    check_export_is_refused(cluster, "data")


@pytest.mark.parametrize("commands", [
    ["volume rename data other", "volume rename other data"], ["volume delete data --force", "volume undelete data"],
], ids=["rename", "undelete"])
def test_a_session_with_an_id_outlasts_the_absence_of_its_name(cluster, volume_id, commands):
    connect_host(cluster, f"data?id={volume_id}")
    replace_grant(cluster)
    for command in commands:
        cluster.run_cli(*command.split())
    check_export_is_refused(cluster, f"data?id={volume_id}")


def test_a_reconnecting_reader_does_not_reach_the_next_snapshot_of_its_name(cluster, volume_id):
    def replace_snapshot():
        cluster.run_cli("snapshot", "delete", "nightly", "--force")
        cluster.run_cli("snapshot", "create", "nightly", "data")
        cluster.run_cli("host", "grant", "db", "data@nightly")

    cluster.run_cli("snapshot", "create", "nightly", "data")
    connect_host(cluster, "data@nightly", address="127.0.0.1").shutdown()
    replace_snapshot()
    for address in ("127.0.0.1", HOST_ADDRESSES[0]):
        connect_host(cluster, "data@nightly", address=address)
    for verb in ("revoke", "grant"):  # The contents stay the same.
        cluster.run_cli("host", verb, "db", "data@nightly")
    connect_host(cluster, "data@nightly").shutdown()

    replace_snapshot()
    check_export_is_refused(cluster, "data@nightly")
    error = run_command("qemu-img", "info", cluster.get_nbd_uri("data@nightly"), check=False).stderr
    command, export_name = re.search(r"`vdarray (.*)`, or open (\S+)", error).groups()
    connect_host(cluster, export_name)
    cluster.run_cli(*command.split())
    cluster.run_cli("host", "clear-sessions", "db")
    for address in ("127.0.0.1", HOST_ADDRESSES[0]):
        connect_host(cluster, "data@nightly", address=address).shutdown()
    replace_snapshot()
    wait_until(lambda: cluster.run_json("host", "sessions") == [], "the session with an id ends", timeout=10)


def test_a_reconnecting_reader_does_not_reach_another_member_of_its_snapshot(cluster):
    cluster.create_volumes("data", "other")
    snapshot_id = cluster.run_json("snapshot", "create", "nightly", "data", "other")[0]["id"]
    export_name = f"data@nightly?id={snapshot_id}"
    connect_host(cluster, export_name, address="127.0.0.1")
    cluster.run_cli("volume", "rename", "data", "previous")
    cluster.run_cli("volume", "rename", "other", "data")
    with pytest.raises(nbd.Error):
        connect_host(cluster, export_name, address="127.0.0.1")
