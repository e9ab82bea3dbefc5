"""No request makes the admin port hold more than its documented limits."""

import contextlib
import gzip
import resource
import select
import socket
import ssl
import time

import pytest

from harness import KIB, MIB, run_command

MAX_SENT_SIZE = 64 * MIB  # More than the limits and the socket buffers.


@pytest.fixture(params=["http", "https"])
def connect_to_admin_port(request, make_cluster):
    """Returns a function that opens a connection and sends a head, in which TOKEN stands for the admin token."""
    cluster = make_cluster()
    certificate, key = cluster.scratch_directory / "admin.crt", cluster.scratch_directory / "admin.key"
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test",
                "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate)
    has_tls = request.param == "https"
    cluster.start({"admin.tls_certificate_file": certificate, "admin.tls_key_file": key} if has_tls else {})

    def open_connection(head):
        connection = socket.create_connection(("127.0.0.1", cluster.get_node(0)["admin_port"]), timeout=30)
        if has_tls:
            context = ssl.create_default_context(cafile=certificate)
            connection = context.wrap_socket(connection, server_hostname="127.0.0.1")
        connection.sendall(head.replace(b"TOKEN", cluster.get_token().encode()))
        return connection

    return open_connection


def test_requests_beyond_the_limits_are_ended(connect_to_admin_port):
    post_head = b"POST /v1/volumes HTTP/1.1\r\nAuthorization: Bearer TOKEN\r\nContent-Type: application/json\r\n"
    for head, block in [
        (b"GET /", b"a" * 64 * KIB),
        (b"GET /metrics HTTP/1.1\r\n", b"X-Padding: aaa\r\n" * 4 * KIB),
        (post_head + b"\r\n", b" " * 64 * KIB),
        (post_head + b"Transfer-Encoding: chunked\r\n\r\n", b"1" * 64 * KIB),
        (post_head + b"Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", b"10000\r\n%65536s\r\n" % b""),
    ]:
        with connect_to_admin_port(head) as connection, pytest.raises((ConnectionError, ssl.SSLError)):
            for _ in range(MAX_SENT_SIZE // len(block)):
                connection.sendall(block)

    def read_response(request):
        response = b""
        with connect_to_admin_port(request) as connection, contextlib.suppress(ConnectionResetError):
            while data := connection.recv(MIB):
                response += data
        return response

    body = gzip.compress(b" " * 4 * MIB)
    head = post_head + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(body)
    assert b"Content-Encoding is not supported" in read_response(head + body)
    response = read_response(b"GET /metrics HTTP/1.1\r\nRange: bytes=0-" + b",0-" * 100 + b"\r\n\r\n")
    assert response.count(b"# HELP vdarray_build_info") == 1
    assert b"malformed or incomplete" in read_response(b"GET /metrics HTTP/1.1\r\n")  # After the read timeout.


def test_a_long_range_header_does_not_overflow_a_small_stack(make_cluster):
    limits = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (2 * MIB, limits[1]))  # What threads get under `ulimit -s unlimited`.
    try:
        cluster = make_cluster().start()
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, limits)
    for ranges in (b"1" * 8100 + b"-", b"-" + b",-" * 4070):
        with socket.create_connection(("127.0.0.1", cluster.get_node(0)["admin_port"]), timeout=30) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=" + ranges + b"\r\n\r\n")
            assert connection.recv(8) == b"HTTP/1.1"


def test_slow_clients_without_a_token_do_not_block_a_request_with_one(make_cluster):
    cluster = make_cluster().start()
    address = ("127.0.0.1", cluster.get_node(0)["admin_port"])
    with contextlib.ExitStack() as stack:
        # More than the limit of anonymous connections, and fewer than the listen queue holds.
        *slow_clients, client = [stack.enter_context(socket.create_connection(address, timeout=60)) for _ in range(160)]
        client.sendall(b"GET /v1/log HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n" % cluster.get_token().encode())
        poller = select.poll()
        poller.register(client, select.POLLIN)
        deadline = time.monotonic() + 60
        while not poller.poll(100):
            assert time.monotonic() < deadline
            for slow_client in slow_clients:
                with contextlib.suppress(ConnectionError):
                    slow_client.send(b"G")
        assert client.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
