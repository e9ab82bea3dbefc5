"""What the harnesses of all areas share: the exit protocol, commands, waits, and NBD and HTTP requests."""
import http.client
import http.server
import json
import os
import signal
import subprocess
import sys
import threading
import time
import traceback

import nbd

KIB, MIB = 2**10, 2**20
BINARY = os.path.abspath(os.environ.get("VDARRAY", "build/release/vdarray"))
BASE_PORT = int(os.environ.get("VDARRAY_BASE_PORT", 25000))
IS_CONTROL = "--control" in sys.argv
CONTROLLERS = ["controller-0", "controller-1"]
DRIVES = [f"drive-{index:02}" for index in range(14)]
VOLUMES = [f"volume-{index}" for index in range(8)]


def run_reproduction(detect_bug, clean_up=lambda: None, exit_process=sys.exit):
    """Exits with 1 if detect_bug returns true, with 0 if it returns false, and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(2))
    try:
        exit_code = 1 if detect_bug() else 0
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        clean_up()
    print(["PASS", "FAIL", "SETUP ERROR"][exit_code], flush=True)
    exit_process(exit_code)


def run_binary(*arguments, check=True, timeout=120, binary=BINARY):
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)
    assert not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result


def kill_processes(processes):
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def list_problems(status):
    return [f"{problem['description']} ({problem['action']})" for problem in status["problems"]]


def poll_until(handle, predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no NBD reply within {timeout} s")
        handle.poll(50)


def open_export(port, volume, timeout):
    handle = nbd.NBD()
    handle.aio_connect_uri(f"nbd://127.0.0.1:{port}/{volume}")
    poll_until(handle, handle.aio_is_ready, timeout)
    return handle


def write_data(handle, data, offset=0, timeout=10):
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
    poll_until(handle, lambda: handle.aio_command_completed(cookie), timeout)


def read_data(handle, length, offset=0, timeout=10):
    buffer = nbd.Buffer(length)
    cookie = handle.aio_pread(buffer, offset)
    poll_until(handle, lambda: handle.aio_command_completed(cookie), timeout)
    return bytes(buffer.to_bytearray())


def compare_contents(contents, read_volume):
    """Describes each volume for which read_volume(volume, length) fails, or differs from contents[volume]."""
    failures = {}
    for volume, expected in contents.items():
        try:
            actual = read_volume(volume, len(expected))
            if actual != expected:
                failures[volume] = "wrong data" if any(actual) else "zeros"
        except (nbd.Error, TimeoutError) as error:
            failures[volume] = error.errno or str(error)
    return failures


def send_http_request(port, method, target, body=None, headers=None, timeout=10):
    """Returns the response and its body."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, target, body, headers or {})
        response = connection.getresponse()
        return response, response.read()
    finally:
        connection.close()


def fetch_status(admin_port, token, timeout):
    """Returns None if the controller does not answer."""
    try:
        headers = {"Authorization": f"Bearer {token}"}
        response, body = send_http_request(admin_port, "GET", "/v1/status", None, headers, timeout)
    except (OSError, http.client.HTTPException):
        return None
    return json.loads(body) if response.status == 200 else None


def start_http_proxy(port, handle_request):
    """handle_request(handler, request_body) returns the status code, the headers and the body of the response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def send_reply(self):
            status_code, headers, body = handle_request(self, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.send_response_only(status_code)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_DELETE = send_reply

        def log_message(self, *arguments):
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 1024
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *arguments: None  # Stopped nodes reset their connections.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"
