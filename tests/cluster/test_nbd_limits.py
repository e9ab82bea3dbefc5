"""NBD connections without a generation: abandoned writes, reused names, and requests that share one stream."""

import errno
import os
import socket
import struct
import subprocess
import time

import nbd
import pytest

from checked_load import wait_until_sole_owner
from harness import CONTROLLERS, DRIVES, KIB, MIB, run_command, wait_until

NBD_REQUEST_MAGIC, NBD_READ, NBD_WRITE, NBD_DISCONNECT, NBD_FLUSH = 0x25609513, 0, 1, 2, 3
OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def open_socket(cluster, name, controller=0):
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(name, controller))
    connection = socket.socket(fileno=os.dup(handle.aio_get_fd()))
    connection.settimeout(30)
    return connection


def send_write(connection, data, offset=0):
    connection.sendall(struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, NBD_WRITE, 1, offset, len(data)) + data)


def send_disconnect(connection):
    connection.sendall(struct.pack(">IHH20x", NBD_REQUEST_MAGIC, 0, NBD_DISCONNECT))


def test_a_started_write_stops_when_its_connection_closes(cluster):
    cluster.create_volumes("data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "128KiB")
    with open_socket(cluster, "data") as connection:
        send_write(connection, OLD_DATA * (8 * MIB // len(OLD_DATA)))
        wait_until(lambda: cluster.read_volume("data", 4 * KIB, controller=1) == OLD_DATA, "the write to start")
    wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection to close")
    cluster.write_volume("data", NEW_DATA, 7 * MIB, controller=1)
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
    cluster.write_volume("data", NEW_DATA, 0)  # Waits for the overlapping write, if that still runs.
    assert cluster.read_volume("data", 4 * KIB, 7 * MIB) == NEW_DATA


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_a_close_behind_a_write_that_waits_for_memory_is_noticed(cluster, has_disconnect_request):
    cluster.create_volumes("data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "128KiB")
    with open_socket(cluster, "data") as connection:
        send_write(connection, OLD_DATA * (32 * MIB // len(OLD_DATA)))
        wait_until(lambda: cluster.read_volume("data", 4 * KIB, controller=1) == OLD_DATA, "the write to start")
        for _ in range(4):  # Separate segments, so that some arrive during the pause.
            send_write(connection, NEW_DATA)
            time.sleep(0.1)
        if has_disconnect_request:
            send_disconnect(connection)
    if has_disconnect_request:
        cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
    wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection to close", timeout=30)
    assert cluster.read_volume("data", 4 * KIB) == (NEW_DATA if has_disconnect_request else OLD_DATA)


@pytest.mark.parametrize("is_payload_complete", [False, True])
def test_a_payload_that_ends_like_a_disconnect_request_keeps_no_write(cluster, is_payload_complete):
    cluster.create_volumes("data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "128KiB")
    with open_socket(cluster, "data") as connection:
        send_write(connection, OLD_DATA * (32 * MIB // len(OLD_DATA)))
        wait_until(lambda: cluster.read_volume("data", 4 * KIB, controller=1) == OLD_DATA, "the write starts")
        length = 4 * KIB if is_payload_complete else 8 * KIB
        connection.sendall(struct.pack(">IHH16xI", NBD_REQUEST_MAGIC, 0, NBD_WRITE, length) + bytes(4 * KIB - 28))
        send_disconnect(connection)
    wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection closes", timeout=5)
    cluster.write_volume("data", NEW_DATA, 30 * MIB, controller=1)
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
    cluster.write_volume("data", NEW_DATA, 0)  # Waits for the overlapping write, if that still runs.
    assert cluster.read_volume("data", 4 * KIB, 30 * MIB) == NEW_DATA


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_a_write_that_arrives_with_the_close_applies_only_before_a_disconnect(make_cluster, has_disconnect_request):
    cluster = make_cluster().start({"array.failure_timeout": "10s"})
    cluster.create_volumes("data")
    with open_socket(cluster, "data") as connection:
        send_write(connection, NEW_DATA)
        connection.recv(16)
        cluster.pause_nodes(CONTROLLERS[0])
        send_write(connection, OLD_DATA)
        if has_disconnect_request:
            send_disconnect(connection)
    time.sleep(0.5)  # The array looks for the close at intervals.
    cluster.resume_nodes(CONTROLLERS[0])
    wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection to close")
    cluster.write_volume("data", NEW_DATA, MIB)  # Commits after every earlier write.
    assert cluster.read_volume("data", 4 * KIB) == (OLD_DATA if has_disconnect_request else NEW_DATA)


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_a_wait_for_memory_does_not_start_the_writes_that_arrived_with_the_close(make_cluster, has_disconnect_request):
    cluster = make_cluster().start({"array.failure_timeout": "10s"})
    cluster.create_volumes("data")
    with open_socket(cluster, "data") as connection:
        send_write(connection, NEW_DATA)
        connection.recv(16)
        cluster.pause_nodes(*DRIVES)
        send_write(connection, bytes(32 * MIB - 8 * KIB), MIB)  # Leaves memory for one more write.
        connection.sendall(struct.pack(">IHH20x", NBD_REQUEST_MAGIC, 0, NBD_FLUSH))
        connection.recv(16)
        cluster.pause_nodes(CONTROLLERS[0])
        for offset in (0, 4 * KIB):
            send_write(connection, OLD_DATA, offset)
        if has_disconnect_request:
            send_disconnect(connection)
        connection.shutdown(socket.SHUT_WR)
        time.sleep(0.1)
        cluster.resume_nodes(CONTROLLERS[0], *DRIVES)
        wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection to close")
    cluster.write_volume("data", NEW_DATA, MIB)  # Commits after every earlier write.
    assert cluster.read_volume("data", 8 * KIB) == (OLD_DATA * 2 if has_disconnect_request else NEW_DATA + bytes(4096))


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_a_close_is_noticed_if_less_than_a_header_arrives_during_the_pause(cluster, has_disconnect_request):
    cluster.create_volumes("data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "128KiB")
    with open_socket(cluster, "data") as connection:
        send_write(connection, OLD_DATA * (32 * MIB // len(OLD_DATA)))
        wait_until(lambda: cluster.read_volume("data", 4 * KIB, controller=1) == OLD_DATA, "the write to start")
        final_input = struct.pack(">IHH16xI", NBD_REQUEST_MAGIC, 0, NBD_WRITE, len(NEW_DATA)) + NEW_DATA
        if has_disconnect_request:
            final_input += struct.pack(">IHH20x", NBD_REQUEST_MAGIC, 0, NBD_DISCONNECT)
        connection.sendall(final_input[:-8])
        time.sleep(0.1)
        connection.sendall(final_input[-8:])
        connection.shutdown(socket.SHUT_WR)
        if has_disconnect_request:
            cluster.run_cli("volume", "limit", "data", "--bandwidth", "0")
        wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection to close", timeout=30)
    assert cluster.read_volume("data", 4 * KIB) == (NEW_DATA if has_disconnect_request else OLD_DATA)


@pytest.mark.parametrize("read_flags, chunk_count", [(0, 128), (nbd.CMD_FLAG_DF, 1)])
def test_a_slow_client_gets_the_whole_reply_that_precedes_its_disconnect(cluster, read_flags, chunk_count):
    cluster.create_volumes("data")
    with open_socket(cluster, "data") as connection, connection.makefile("rb") as stream:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * KIB)
        for flags, command, length in [(read_flags, NBD_READ, 32 * MIB), (0, NBD_DISCONNECT, 0)]:
            connection.sendall(struct.pack(">IHH16xI", NBD_REQUEST_MAGIC, flags, command, length))
        received_size = 0
        while chunk := stream.read(256 * KIB):
            received_size += len(chunk)
            time.sleep(0.25 if received_size < 7 * MIB else 0)  # 7 s in all. The close timeout is 5 s.
    assert received_size == 28 * chunk_count + 32 * MIB  # With the header of each chunk.


def test_deletion_ends_the_connection(cluster):
    cluster.create_volumes("data")
    with open_socket(cluster, "data") as connection, connection.makefile("rb") as stream:
        cluster.run_cli("volume", "delete", "data", "--force")
        assert struct.unpack(">4xI8x", stream.read()) == (errno.ESHUTDOWN,)


def run_qemu_write(qemu, size):
    """Returns the line that reports the result."""
    print(f"write -P 1 0 {size}", file=qemu.stdin, flush=True)
    return next(line for line in qemu.stdout if "wrote" in line or "write failed" in line)


def has_half_closed_socket(port):
    return bool(run_command("ss", "-Htn", "state", "close-wait", "dport", f"= :{port}").stdout)


@pytest.mark.parametrize("steps, size", [
    ("delete", "16M"), ("delete depose", "16M"), ("delete restart", "4k"), ("restart delete", "4k"),
])
def test_qemu_does_not_write_into_a_new_volume_of_the_same_name(cluster, steps, size):
    cluster.create_volumes("data")
    server = f"server.type=inet,server.host=127.0.0.1,server.port={cluster.get_node(0)['nbd_port']}"
    command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export=data,reconnect-delay=60"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, text=True, **pipes) as qemu:
        assert "wrote" in run_qemu_write(qemu, size)
        for step in steps.split():
            if step == "delete":
                cluster.run_cli("volume", "delete", "data", "--force")
                cluster.create_volumes("data")
            elif step == "depose":
                wait_until(lambda: has_half_closed_socket(cluster.get_node(0)["nbd_port"]), "the final reply")
                cluster.pause_nodes(CONTROLLERS[0])
                wait_until_sole_owner(cluster, CONTROLLERS[1])
                cluster.resume_nodes(CONTROLLERS[0])
                cluster.wait_until_healthy()
            else:
                cluster.kill_nodes(CONTROLLERS[0])
                cluster.start_node(CONTROLLERS[0])
                cluster.wait_until_healthy()
        for _ in range(3):
            assert "write failed" in run_qemu_write(qemu, size)
    assert cluster.read_volume(cluster.get_name_with_id("data"), 4 * KIB) == bytes(4 * KIB)


def test_a_client_that_reconnects_after_eshutdown_does_not_write_into_a_new_volume_of_the_same_name(cluster):
    cluster.create_volumes("data")
    with open_socket(cluster, "data") as connection, connection.makefile("rb") as stream:
        cluster.run_cli("volume", "delete", "data", "--force")
        assert struct.unpack(">4xI8x", stream.read()) == (errno.ESHUTDOWN,)
    cluster.create_volumes("data")
    with pytest.raises(nbd.Error):
        cluster.write_volume("data", OLD_DATA)
    assert cluster.read_volume(cluster.get_name_with_id("data"), 4 * KIB) == bytes(4 * KIB)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/nbd-request-behind-memory-wait.md")
def test_a_read_passes_a_write_that_waits_for_memory(cluster):
    cluster.create_volumes("data")
    cluster.run_cli("volume", "limit", "data", "--bandwidth", "16MiB")
    with cluster.open_volume("data") as handle:
        for offset in (0, 32 * MIB):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(32 * MIB)), offset)
        read_cookie = handle.aio_pread(nbd.Buffer(4 * KIB), 64 * MIB)
        while handle.aio_in_flight() == 3:
            handle.poll(-1)
        assert handle.aio_peek_command_completed() == read_cookie
