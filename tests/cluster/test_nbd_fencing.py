"""The first write of an exclusive host's NBD connection fences the host's other open connections."""

import contextlib
import os
import select
import socket
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import CONTROLLERS, KIB, MIB
from nbd_host import HOST_ADDRESSES, connect_host, register_host
from test_nbd_limits import NEW_DATA, OLD_DATA, send_write

pytestmark = pytest.mark.usefixtures("isolated_network")
GENERATION_NAME = "data?client=vm&generation=1"


@pytest.fixture
def granted_cluster(cluster):
    cluster.create_volumes("data")
    register_host(cluster, "data")
    return cluster


def check_write_fails(handle):
    with pytest.raises(nbd.Error):
        handle.pwrite(OLD_DATA, 0)


@pytest.mark.parametrize("old_name, new_name", [
    ("data", "data"), (GENERATION_NAME, GENERATION_NAME), ("data", GENERATION_NAME), (GENERATION_NAME, "data"),
    (GENERATION_NAME, "data?client=other&generation=1"),
])
def test_a_write_that_the_network_delayed_does_not_overwrite_newer_data(granted_cluster, old_name, new_name):
    for old_controller, new_controller in [(0, 0), (0, 1), (1, 0), (1, 1)]:
        for has_written, new_address in [(False, HOST_ADDRESSES[0]), (True, HOST_ADDRESSES[1])]:
            old_handle = connect_host(granted_cluster, old_name, old_controller)
            if has_written:
                old_handle.pwrite(OLD_DATA, 0)
            connect_host(granted_cluster, new_name, new_controller, new_address).pwrite(NEW_DATA, 0)
            check_write_fails(old_handle)
            assert granted_cluster.read_volume("data", 4 * KIB) == NEW_DATA


def test_a_retry_on_an_older_connection_fences_the_write_that_is_delayed_on_a_newer_one(granted_cluster):
    for controllers in [(0, 0), (0, 1), (1, 0), (1, 1)]:
        old_handle, new_handle = (connect_host(granted_cluster, "data", controller) for controller in controllers)
        old_handle.pwrite(NEW_DATA, 0)
        check_write_fails(new_handle)
        assert granted_cluster.read_volume("data", 4 * KIB) == NEW_DATA
        old_handle.pwrite(NEW_DATA, 0)


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="see journal/delayed-first-nbd-write.md")
def test_a_retry_on_the_current_writer_fences_the_delayed_first_write_of_a_newer_connection(granted_cluster):
    old_handle = connect_host(granted_cluster, "data")
    old_handle.pwrite(OLD_DATA, 0)
    new_handle = connect_host(granted_cluster, "data", 1)
    old_handle.pwrite(NEW_DATA, 0)
    check_write_fails(new_handle)


@pytest.mark.parametrize("survivor", [0, 1])
def test_a_fence_outlasts_its_connection_and_its_controller(granted_cluster, survivor):
    old_handles = [connect_host(granted_cluster, "data", survivor) for _ in range(3)]
    old_handles[1].pwrite(OLD_DATA, 0)
    new_handle = connect_host(granted_cluster, "data", 1 - survivor)
    new_handle.pwrite(NEW_DATA, 0)
    new_handle.shutdown()
    with pytest.raises(nbd.Error):
        old_handles[0].trim(4 * KIB, 0)
    granted_cluster.kill_nodes(CONTROLLERS[1 - survivor])
    check_write_fails(old_handles[1])
    granted_cluster.start_node(CONTROLLERS[1 - survivor])
    granted_cluster.wait_until_healthy()
    check_write_fails(old_handles[2])
    assert granted_cluster.read_volume("data", 4 * KIB) == NEW_DATA


def test_a_write_stops_as_soon_as_its_client_closes_behind_a_full_socket(granted_cluster):
    granted_cluster.run_cli("volume", "limit", "data", "--bandwidth", "128KiB")
    old_handle = connect_host(granted_cluster, "data")
    with socket.socket(fileno=os.dup(old_handle.aio_get_fd())) as connection:
        del old_handle
        connection.settimeout(30)
        send_write(connection, OLD_DATA * (32 * MIB // len(OLD_DATA)))
        connection.settimeout(0.2)
        with contextlib.suppress(TimeoutError):
            send_write(connection, bytes(32 * MIB))
    new_handle = connect_host(granted_cluster, "data", 1)
    new_handle.pwrite(NEW_DATA, 30 * MIB)
    granted_cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
    granted_cluster.write_volume("data", NEW_DATA, 0)  # Waits for the overlapping write, if that still runs.
    assert granted_cluster.read_volume("data", 4 * KIB, 30 * MIB) == NEW_DATA


def test_readers_other_volumes_other_hosts_and_a_takeover_fence_nothing(granted_cluster):
    granted_cluster.create_volumes("other")
    granted_cluster.run_cli("host", "grant", "db", "other")
    register_host(granted_cluster, "data", name="peer", addresses=["192.0.2.7"])
    old_reader, writer, new_reader = (connect_host(granted_cluster, "data", 1) for _ in range(3))
    writer.pwrite(OLD_DATA, 0)
    connect_host(granted_cluster, "other").pwrite(OLD_DATA, 0)
    connect_host(granted_cluster, "data", address="192.0.2.7").pwrite(OLD_DATA, 0)
    assert new_reader.pread(4 * KIB, 0) == OLD_DATA
    granted_cluster.kill_nodes(CONTROLLERS[0])
    writer.pwrite(NEW_DATA, 0)
    assert old_reader.pread(4 * KIB, 0) == NEW_DATA


def test_a_higher_generation_fences_a_connection_of_another_host(granted_cluster):
    register_host(granted_cluster, "data", name="peer", addresses=["192.0.2.7"])
    old_handle = connect_host(granted_cluster, GENERATION_NAME, 1)
    old_handle.pwrite(OLD_DATA, 0)
    connect_host(granted_cluster, "data?client=vm&generation=2", address="192.0.2.7").pwrite(NEW_DATA, 0)
    check_write_fails(old_handle)


def test_only_a_multi_conn_host_has_parallel_writers(cluster):
    cluster.create_volumes("data")
    register_host(cluster, "data", options=["--multi-conn"])
    handles = [connect_host(cluster, "data", controller) for controller in CONTROLLERS]
    for handle in handles * 2:
        assert handle.can_multi_conn()
        handle.pwrite(OLD_DATA, 0)
    assert "--exclusive" in cluster.get_cli_error("host", "set", "db")
    assert not cluster.run_json("host", "set", "db", "--exclusive")["multi_conn"]
    for controller, handle in enumerate(handles):
        new_handle = connect_host(cluster, "data", controller)
        assert not new_handle.can_multi_conn()
        new_handle.pwrite(NEW_DATA, 0)
        assert select.select([handle.aio_get_fd()], [], [], 30)[0]
        check_write_fails(handle)
    cluster.run_cli("host", "set", "db", "--multi-conn")
    assert connect_host(cluster, "data").can_multi_conn()


def test_400_connections_fail_over_at_once(cluster):
    names = [f"volume-{index}" for index in range(400)]
    cluster.create_volumes(*names)
    register_host(cluster, *names)

    def open_writer(name, data):
        handle = connect_host(cluster, name, 1)
        handle.pwrite(data, 0)
        return handle

    with ThreadPoolExecutor(len(names)) as executor:
        old_handles = list(executor.map(open_writer, names, [OLD_DATA] * len(names)))
        cluster.kill_nodes(CONTROLLERS[0])
        new_handles = list(executor.map(open_writer, names, [NEW_DATA] * len(names), timeout=10))
        list(executor.map(check_write_fails, old_handles))
    assert all(handle.pread(4 * KIB, 0) == NEW_DATA for handle in new_handles)
