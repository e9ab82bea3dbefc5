"""An HTTP proxy between an array and its object store stand-in, which injects faults per request.

All threads share the interpreter lock, and a loaded array sends hundreds of requests per second. The proxy therefore
reuses its connections and parses HTTP itself: with http.server and http.client, it saturated on busy CPUs.
"""

import contextlib
import re
import socket
import subprocess
import threading
from dataclasses import dataclass, field
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import parse_qsl, urlsplit

from harness import BINARY, KIB, reserve_port_block, wait_until

# As a fault's result: the request is held until the fault is replaced, and its connection is then closed.
HANG = object()


@dataclass
class Request:
    method: str
    target: str
    headers: dict = field(default_factory=dict)
    body: bytes = b""

    @property
    def operation(self):
        is_listing = self.method == "GET" and "list-type" in self.parameters
        return "LIST" if is_listing else "DELETE" if self.method == "POST" else self.method

    @property
    def parameters(self):
        return dict(parse_qsl(urlsplit(self.target).query))

    @property
    def access_key_id(self):
        match = re.search("Credential=([^/]+)", self.headers.get("authorization", ""))
        return match and match[1]


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict = field(default_factory=dict)


def make_error_response(status, code):
    return Response(status, f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode())


class HttpConnection:
    """Exchanges messages whose body size is given by content-length. Header names are in lower case."""

    def __init__(self, stream_socket):
        stream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = stream_socket
        self._reader = stream_socket.makefile("rb", buffering=256 * KIB)

    def send_message(self, start_line, headers, body):
        header_lines = [f"{name}: {value}" for name, value in (headers | {"content-length": len(body)}).items()]
        self._socket.sendall("\r\n".join([start_line, *header_lines, "", ""]).encode("latin-1") + body)

    def receive_message(self):
        """Returns the fields of the start line, the headers and the body."""
        start_line, *header_lines = iter(self._read_line, "")
        headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in header_lines)}
        size = int(headers.get("content-length", 0))
        body = self._reader.read(size)
        if len(body) < size:
            raise ConnectionError(f"the body has {len(body)} bytes, expected {size}")
        return start_line.split(" ", 2), headers, body

    def close(self):
        self._reader.close()
        self._socket.close()

    def _read_line(self):
        line = self._reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection closed before the end of the headers")
        return line[:-2].decode("latin-1")


class ProxyHandler(BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(ConnectionError), contextlib.closing(HttpConnection(self.request)) as connection:
            while True:
                (method, target, _), headers, body = connection.receive_message()
                response = self.server.answer_request(Request(method, target, headers, body))
                if response is HANG:
                    return
                connection.send_message(f"HTTP/1.1 {response.status} Proxied", response.headers, response.body)


class BucketProxy(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, port, stand_in_port):
        super().__init__(("127.0.0.1", port), ProxyHandler)
        self.endpoint = f"http://127.0.0.1:{port}"
        self._stand_in_port = stand_in_port
        self._idle_connections = []
        self._fault = None
        self._fault_changed = threading.Condition()

    def set_fault(self, fault):
        """fault is None, or maps a Request to a Response, to HANG, or to None, which forwards it."""
        with self._fault_changed:
            self._fault = fault
            self._fault_changed.notify_all()

    def answer_request(self, request):
        fault = self._fault
        response = fault and fault(request)
        if response is HANG:
            with self._fault_changed:
                self._fault_changed.wait_for(lambda: self._fault is not fault)
        return response or self.forward_request(request)

    def forward_request(self, request):
        # The pool can be empty, and the stand-in can have closed an idle connection.
        with contextlib.suppress(IndexError, ConnectionError):
            return self._exchange_messages(self._idle_connections.pop(), request)
        connection = HttpConnection(socket.create_connection(("127.0.0.1", self._stand_in_port)))
        return self._exchange_messages(connection, request)

    def _exchange_messages(self, connection, request):
        with contextlib.ExitStack() as on_error:
            on_error.callback(connection.close)
            request_headers = {"host": "127.0.0.1"} | request.headers
            connection.send_message(f"{request.method} {request.target} HTTP/1.1", request_headers, request.body)
            (_, status, _), headers, body = connection.receive_message()
            on_error.pop_all()
        self._idle_connections.append(connection)
        return Response(int(status), body, headers)

    def server_close(self):
        super().server_close()
        while self._idle_connections:
            self._idle_connections.pop().close()

    def is_stand_in_ready(self):
        with contextlib.suppress(ConnectionRefusedError):
            return self.forward_request(Request("GET", "/"))


@contextlib.contextmanager
def run_bucket_proxy(config_path, data_directory):
    """Runs a stand-in for the bucket of config_path, and yields its proxy."""
    port, reservation = reserve_port_block()
    options = [f"--config={config_path}", f"--data-directory={data_directory}", f"--port={port + 1}"]
    with reservation, BucketProxy(port, port + 1) as proxy:
        stand_in = subprocess.Popen([BINARY, "object-store", *options])
        threading.Thread(target=proxy.serve_forever, args=[0.05]).start()
        try:
            wait_until(proxy.is_stand_in_ready, "the stand-in accepts requests")
            yield proxy
        finally:
            proxy.set_fault(None)
            proxy.shutdown()
            stand_in.kill()
            stand_in.wait()
