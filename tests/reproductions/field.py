"""A small local array for the reproductions. Exit status 2 means a set-up error. Needs python3-libnbd."""
import functools
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import common
import nbd
from common import BASE_PORT, BINARY, DRIVES, MIB, VOLUMES, poll_until, read_data, write_data  # noqa: F401

WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="field-", dir="/dev/shm"))
ARRAY_DIRECTORY = WORK_DIRECTORY / "array"
CONFIG_PATH = ARRAY_DIRECTORY / "vdarray.toml"
child_processes = []
BUCKET_DIRECTORY = ARRAY_DIRECTORY / "object-store"
run_binary = functools.partial(common.run_binary, timeout=90)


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
    return f"health={status['health']} problems={common.list_problems(status)}"


def open_volume(volume, controller_index=0, timeout=10):
    return common.open_export(BASE_PORT + controller_index, volume, timeout)


def fill_volumes(offset=0, length=2 * MIB):
    contents = {volume: os.urandom(length) for volume in VOLUMES}
    for volume, data in contents.items():
        write_data(open_volume(volume), data, offset)
    return contents


def find_read_failures(contents, offset=0):
    return common.compare_contents(contents, lambda volume, length: read_data(open_volume(volume), length, offset))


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


def remove_array():
    common.kill_processes(child_processes)
    run_cli("cluster", "down", check=False)
    shutil.rmtree(WORK_DIRECTORY)


def run_main(detect_bug):
    common.run_reproduction(detect_bug, remove_array)


def read_log(name):
    return (ARRAY_DIRECTORY / "logs" / f"{name}.log").read_text()


def count_datasets():
    return sum(read_log(name).count("leading view") for name in ["controller-0", "controller-1"])


def get_node(name):
    nodes = json.loads((ARRAY_DIRECTORY / "cluster.json").read_text())["nodes"]
    return next(node for node in nodes if node["name"] == name)


def send_to_stand_in(method, target, body=b"", headers=None):
    response, data = common.send_http_request(get_node("object-store")["s3_port"], method, target, body, headers)
    return response.status, data


def start_proxy(intercept_request):
    """The proxy answers with intercept_request(method, target), or forwards to the stand-in if that returns None."""

    def handle_request(handler, request_body):
        headers = {"Range": handler.headers["Range"]} if "Range" in handler.headers else {}
        status_code, body = intercept_request(handler.command, handler.path) or send_to_stand_in(
            handler.command, handler.path, request_body, headers
        )
        return status_code, {"Date": handler.date_time_string()}, body

    return common.start_http_proxy(BASE_PORT + 100, handle_request)


def sum_metric(metric, node_names):
    total = 0
    for name in node_names:
        text = common.send_http_request(get_node(name)["admin_port"], "GET", "/metrics", timeout=5)[1].decode()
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
