"""An HTTP proxy between an array and its object store stand-in, which injects faults per request."""

import contextlib
import http.client
import re
import subprocess
import threading
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from harness import BINARY, reserve_port_block, wait_until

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


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def handle_request(self):
        headers = {name.lower(): value for name, value in self.headers.items()}
        size = int(headers.get("content-length", 0))
        request = Request(self.command, self.path, headers, self.rfile.read(size))
        response = self.server.answer_request(request) if len(request.body) == size else HANG
        if response is HANG:
            self.close_connection = True
            return
        self.send_response(response.status)
        for name, value in (response.headers | {"Content-Length": len(response.body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def log_message(self, *arguments):
        pass


class BucketProxy(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port, stand_in_port):
        super().__init__(("127.0.0.1", port), ProxyHandler)
        self.endpoint = f"http://127.0.0.1:{port}"
        self._stand_in_port = stand_in_port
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
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._stand_in_port)) as connection:
            connection.request(request.method, request.target, request.body, request.headers)
            response = connection.getresponse()
            return Response(response.status, response.read(), dict(response.getheaders()))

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
