"""Many NBD clients with generations reconnect at once, as after a controller failure."""

import contextlib
import os
import resource
import selectors
import signal
import socket
import struct
import time
from collections.abc import Iterator

from local_array import HOST, LocalArray, make_volume_names
from results import Result
from scenario import Request, Scenario
from testbed import Setup

BLOCK_SIZE = 4096
TIMEOUT_SECONDS = 120
RETRY_SECONDS = 0.05
# The greeting, the reply to NBD_OPT_EXPORT_NAME without padding, and the reply to the write.
REPLY_SIZE = 18 + 10 + 16
WRITE_REPLY = struct.pack(">IIQ", 0x67446698, 0, 0)


def encode_session(export_name: str) -> bytes:
    """Returns the client's side of a handshake, followed by one write."""
    handshake = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name.encode()
    return handshake + struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, 0, BLOCK_SIZE) + os.urandom(BLOCK_SIZE)


def try_sessions(port: int, sessions: list[bytes], connections: contextlib.ExitStack) -> list[bytes]:
    """Runs all sessions concurrently, and returns those whose connection was closed."""
    failed_sessions = []
    with selectors.DefaultSelector() as selector:
        for session in sessions:
            connection = connections.enter_context(socket.socket())
            connection.connect((HOST, port))
            with contextlib.suppress(ConnectionError):
                connection.sendall(session)
            selector.register(connection, selectors.EVENT_READ, (connection, session, bytearray()))
        while selector.get_map():
            if not (events := selector.select(TIMEOUT_SECONDS)):
                raise SystemExit(f"no NBD client received a reply for {TIMEOUT_SECONDS} s")
            for connection, session, reply in (key.data for key, _ in events):
                data = b""
                with contextlib.suppress(ConnectionError):
                    data = connection.recv(REPLY_SIZE)
                reply += data
                if data and len(reply) < REPLY_SIZE:
                    continue
                selector.unregister(connection)
                if not data:
                    connection.close()
                    failed_sessions.append(session)
                elif not reply.endswith(WRITE_REPLY):
                    raise SystemExit(f"an NBD write failed: {reply.hex()}")
    return failed_sessions


def connect_clients(
    array: LocalArray, controller: str, sessions: list[bytes], connections: contextlib.ExitStack
) -> None:
    port = next(node["nbd_port"] for node in array.read_cluster_file()["nodes"] if node["name"] == controller)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while sessions := try_sessions(port, sessions, connections):
        if time.monotonic() > deadline:
            raise SystemExit(f"{len(sessions)} NBD clients are still refused after {TIMEOUT_SECONDS} s")
        time.sleep(RETRY_SECONDS)


def define_reconnection(client_count: int) -> Scenario:
    """`failover_s` runs from the kill of controller-0, and `failback_s` from the return of the clients to it, until
    every client has a write acknowledged."""

    def measure_reconnection(request: Request) -> Iterator[Result]:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        array, _ = request.testbed.acquire_array(Setup({"volumes": 8, "working-set": 2**23}))
        count = max(1, round(client_count * request.testbed.scale))
        array.create_volumes("client", count, 2**30)
        names = make_volume_names("client", count)
        first, second, third = (
            [encode_session(f"{name}?client=host&generation={generation}") for name in names]
            for generation in (1, 2, 3)
        )
        figures = {}
        with contextlib.ExitStack() as old_connections, contextlib.ExitStack() as new_connections:
            connect_clients(array, "controller-0", first, old_connections)
            start_time = time.monotonic()
            array.signal_nodes(signal.SIGKILL, "controller-0")
            connect_clients(array, "controller-1", second, new_connections)
            figures["failover_s"] = round(time.monotonic() - start_time, 2)
            old_connections.close()
            array.restart_nodes("controller-0")
            start_time = time.monotonic()
            connect_clients(array, "controller-0", third, old_connections)
            figures["failback_s"] = round(time.monotonic() - start_time, 2)
        request.testbed.remove_array()
        yield Result(request.name, None, figures)

    return Scenario(f"{client_count} NBD clients, one per volume, open a new generation", measure_reconnection)


SCENARIOS = {f"reconnect-{count}": define_reconnection(count) for count in (4000, 8000)}
