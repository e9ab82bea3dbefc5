"""A small local array for the reproductions. Exit status 2 means a set-up error. Needs python3-libnbd."""
import http.client
import http.server
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import nbd

MIB = 2**20
BINARY = os.path.abspath(os.environ.get("VDARRAY", "build/release/vdarray"))
BASE_PORT = int(os.environ.get("VDARRAY_BASE_PORT", 25000))
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="field-", dir="/dev/shm"))
ARRAY_DIRECTORY = WORK_DIRECTORY / "array"
CONFIG_PATH = ARRAY_DIRECTORY / "vdarray.toml"
VOLUMES = [f"volume-{index}" for index in range(8)]
child_processes = []
BUCKET_DIRECTORY = ARRAY_DIRECTORY / "object-store"
DRIVES = [f"drive-{index:02}" for index in range(14)]


def run_binary(*arguments, check=True):
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=90)
    assert not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result


def run_cli(*arguments, check=True):
    return run_binary(*arguments, "--directory", ARRAY_DIRECTORY, check=check)


def start_array(*settings, check=True):
    options = [f"--set={setting}" for setting in ("store.flush_age=200ms", *settings)]
    return run_cli("cluster", "up", "--base-port", BASE_PORT, *options, check=check)


def spawn_node(role, name, config_path):
    with open(WORK_DIRECTORY / f"{name}.log", "a") as log_file:
        command = [BINARY, role, "--config", config_path, "--name", name]
        child_processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
    return child_processes[-1]


def get_status():
    return json.loads(run_cli("status", "--json").stdout)


def describe_status():
    status = get_status()
    problems = [f"{problem['description']} ({problem['action']})" for problem in status["problems"]]
    return f"health={status['health']} problems={problems}"


def poll_until(handle, predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no NBD reply within {timeout} s")
        handle.poll(50)


def open_volume(volume, controller_index=0, timeout=10):
    handle = nbd.NBD()
    handle.aio_connect_uri(f"nbd://127.0.0.1:{BASE_PORT + controller_index}/{volume}")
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


def fill_volumes(offset=0, length=2 * MIB):
    contents = {volume: os.urandom(length) for volume in VOLUMES}
    for volume, data in contents.items():
        write_data(open_volume(volume), data, offset)
    return contents


def find_read_failures(contents, offset=0):
    failures = {}
    for volume, expected in contents.items():
        try:
            actual = read_data(open_volume(volume), len(expected), offset)
            if actual != expected:
                failures[volume] = "wrong data" if any(actual) else "zeros"
        except (nbd.Error, TimeoutError) as error:
            failures[volume] = error.errno or str(error)
    return failures


class VolumeWriter(threading.Thread):
    """Writes a new 4 KiB block every 20 ms through one controller, and reconnects after an error."""

    def __init__(self, volume, controller_index):
        super().__init__(daemon=True)
        self.volume, self.controller_index = volume, controller_index
        self.acknowledged_data = bytearray()
        self.disconnect_count = self.longest_stall = 0
        self.stop_event = threading.Event()
        self.start()

    def run(self):
        handle, last_time = None, time.monotonic()
        while not self.stop_event.wait(0.02):
            offset = len(self.acknowledged_data)
            block = f"{self.volume} {offset} ".encode().ljust(4096, b".")
            try:
                handle = handle or open_volume(self.volume, self.controller_index, timeout=12)
                write_data(handle, block, offset, timeout=12)
                self.acknowledged_data += block
            except (nbd.Error, TimeoutError):
                self.disconnect_count += handle is not None
                handle = None
            self.longest_stall = max(self.longest_stall, time.monotonic() - last_time)
            if handle:
                last_time = time.monotonic()


def stop_writers(writers):
    for writer in writers:
        writer.stop_event.set()
    for writer in writers:
        writer.join()
    print("  controller_index:", [writer.controller_index for writer in writers])
    print("  acknowledged writes:", [len(writer.acknowledged_data) // 4096 for writer in writers])
    print("  longest stall in s:", [round(writer.longest_stall, 1) for writer in writers])
    print("  lost connections:", [writer.disconnect_count for writer in writers])
    return {writer.volume: bytes(writer.acknowledged_data) for writer in writers if writer.acknowledged_data}


def run_main(detect_fault):
    try:
        exit_code = 1 if detect_fault() else 0
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        for process in child_processes:
            process.kill()
            process.wait()
        run_cli("cluster", "down", check=False)
        shutil.rmtree(WORK_DIRECTORY)
    print(["PASS", "FAIL", "SETUP ERROR"][exit_code])
    sys.exit(exit_code)


def read_log(name):
    return (ARRAY_DIRECTORY / "logs" / f"{name}.log").read_text()


def count_views():
    return sum(read_log(name).count("leading view") for name in ["controller-0", "controller-1"])


def get_node(name):
    nodes = json.loads((ARRAY_DIRECTORY / "cluster.json").read_text())["nodes"]
    return next(node for node in nodes if node["name"] == name)


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Answers with server.intercept_request(method, target), or forwards to the stand-in if that returns None."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {"Range": self.headers["Range"]} if "Range" in self.headers else {}
        status_code, body = self.server.intercept_request(self.command, self.path) or send_to_stand_in(
            self.command, self.path, request_body, headers
        )
        self.send_response(status_code)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def log_message(self, *arguments):
        pass


def send_to_stand_in(method, target, body=b"", headers=None):
    connection = http.client.HTTPConnection("127.0.0.1", get_node("object-store")["s3_port"], timeout=10)
    try:
        connection.request(method, target, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def start_proxy(intercept_request):
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 100), ProxyHandler)
    server.intercept_request = intercept_request
    server.handle_error = lambda *arguments: None  # Stopped nodes reset their connections.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{BASE_PORT + 100}"


def sum_metric(metric, node_names):
    total = 0
    for name in node_names:
        connection = http.client.HTTPConnection("127.0.0.1", get_node(name)["admin_port"], timeout=5)
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
        connection.close()
        total += sum(map(float, re.findall(rf"^vdarray_{metric}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))
    return int(total)


def wait_until_flushed():
    deadline = time.monotonic() + 30
    time.sleep(0.5)
    while sum(controller["unflushed_bytes"] for controller in get_status()["controllers"]):
        assert time.monotonic() < deadline, "unflushed_bytes is not 0 after 30 s"
        time.sleep(0.1)
    time.sleep(3.5)


def start_blank_drives():
    for name in DRIVES:
        shutil.rmtree(ARRAY_DIRECTORY / name, ignore_errors=True)
    for name in ["object-store", *DRIVES]:
        run_cli("cluster", "start-node", name)


def restore_array(*options, check=True):
    mode = [] if "--drill" in options else ["--replace-source"]
    return run_binary("array", "restore", "--config", CONFIG_PATH, *mode, *options, check=check)


def move_drives(source_directory, target_directory):
    target_directory.mkdir(exist_ok=True)
    for name in DRIVES:
        (source_directory / name).rename(target_directory / name)
