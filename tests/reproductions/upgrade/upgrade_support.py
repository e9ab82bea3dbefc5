"""A local array for the scripts that test upgrades and maintenance commands. Needs python3-libnbd."""
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import common
import nbd
from common import BASE_PORT, BINARY, CONTROLLERS, IS_CONTROL, KIB, MIB, wait_until  # noqa: F401
from log_identity import erase_log_identity

PREVIOUS_BINARY = os.environ.get("VDARRAY_PREVIOUS")
START_TIME = time.monotonic()
arrays = []


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *values, flush=True)


def get_drive_names(*bounds):
    return [f"drive-{index:02}" for index in range(*bounds)]


def write_config(path, config):
    lines = []
    for name, section in config.items():
        is_list = isinstance(section, list)
        for table in section if is_list else [section]:
            lines.append(f"[[{name}]]" if is_list else f"[{name}]")
            lines += [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    path.write_text("\n".join(lines) + "\n")


def find_node(config, name):
    return next(node for node in config["controllers"] + config["drives"] if node["name"] == name)


class Array:
    def __init__(self, binary=BINARY, base_port=BASE_PORT, parent_directory="/dev/shm"):
        self.binary, self.base_port = binary, base_port
        self.work_directory = Path(tempfile.mkdtemp(prefix="upgrade-", dir=parent_directory))
        self.directory = self.work_directory / "array"
        self.config_path = self.directory / "vdarray.toml"
        self.processes = []
        arrays.append(self)

    def run_binary(self, *arguments, **options):
        return common.run_binary(*arguments, binary=self.binary, **options)

    def run_cli(self, *arguments, **options):
        return self.run_binary(*arguments, "--directory", self.directory, **options)

    def start_cluster(self, *settings, drive_count=None, check=True):
        options = [f"--set={setting}" for setting in settings] + (["--drive-count", drive_count] if drive_count else [])
        if not self.config_path.exists():
            options += ["--base-port", self.base_port]
        return self.run_cli("cluster", "up", *options, check=check)

    def stop_cluster(self):
        self.run_cli("cluster", "down")

    def start_nodes(self, *names, options=()):
        for name in names:
            erase_log_identity(self.directory / name / "log")
            self.run_cli("cluster", "start-node", name, *options)

    def stop_nodes(self, *names):
        for name in names:
            self.run_cli("cluster", "stop-node", name)

    def spawn_node(self, name, config_path, label=None):
        """Starts a node without the launcher. Its output goes to logs/LABEL.log."""
        role = "controller" if name.startswith("controller") else "drive"
        with open(self.directory / "logs" / f"{label or name}.log", "a") as log_file:
            command = [self.binary, role, "--config", config_path, "--name", name]
            self.processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        return self.processes[-1]

    def list_nodes(self):
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def get_pid(self, name):
        """Returns the pid of a node of the launcher, or None if its process has exited."""
        node = next(node for node in self.list_nodes() if node["name"] == name)
        try:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        except OSError:
            return None
        return node["pid"] if fields[0] != "Z" and node["start_time"].endswith("/" + fields[19]) else None

    def signal_node(self, name, signal_number=signal.SIGKILL):
        if pid := self.get_pid(name):
            os.kill(pid, signal_number)

    def read_config(self):
        return tomllib.loads(self.config_path.read_text())

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_status(self):
        result = self.run_cli("status", "--json", check=False)
        if result.returncode == 0:
            return json.loads(result.stdout)
        return {"health": "unreachable", "problems": [{"description": result.stderr.strip(), "action": ""}]}

    def describe_status(self, max_problem_count=6):
        status = self.get_status()
        lines = [f"\n    {problem['description']} -> {problem['action']}" for problem in status["problems"]]
        return f"health={status['health']}" + "".join(lines[:max_problem_count])

    def wait_until_healthy(self, timeout=30):
        return wait_until(lambda: self.get_status()["health"] == "healthy", timeout)

    def create_volumes(self, count, size, prefix="volume"):
        names = [f"{prefix}-{index}" for index in range(count)]
        self.run_cli("volume", "create", *names, "--size", size)
        return [CheckedVolume(self, name, size) for name in names]

    def remove_array(self):
        common.kill_processes(self.processes)
        self.run_cli("cluster", "down", check=False)
        if log_directory := os.environ.get("VDARRAY_LOG_COPY"):
            shutil.rmtree(log_directory, ignore_errors=True)
            if (self.directory / "logs").exists():
                shutil.copytree(self.directory / "logs", log_directory)
        shutil.rmtree(self.work_directory)


class CheckedVolume:
    """An NBD client with one request in flight, which reconnects with generations and keeps the expected contents."""

    def __init__(self, array, name, size):
        self.array, self.name, self.expected = array, name, bytearray(size)
        self.handle, self.generation, self.max_latency = None, 0, 0
        self.ports = [array.base_port, array.base_port + 1]
        self.port_index = random.randrange(2)

    def run_request(self, submit, timeout):
        """Repeats the request after a connection error. Raises nbd.Error for EIO and ENOSPC."""
        start_time = time.monotonic()
        while True:
            try:
                if self.handle is None:
                    self.generation += 1
                    self.port_index = 1 - self.port_index
                    self.handle = nbd.NBD()
                    self.handle.set_export_name(f"{self.name}?client=checker&generation={self.generation}")
                    self.handle.aio_connect_tcp("127.0.0.1", str(self.ports[self.port_index]))
                    common.poll_until(self.handle, self.handle.aio_is_ready, 2)
                cookie = submit(self.handle)
                common.poll_until(self.handle, lambda: self.handle.aio_command_completed(cookie), 3)
                self.max_latency = max(self.max_latency, time.monotonic() - start_time)
                return
            except (nbd.Error, TimeoutError) as error:
                if isinstance(error, nbd.Error) and error.errno in ("EIO", "ENOSPC") and self.handle.aio_is_ready():
                    raise
                self.handle = None
                if time.monotonic() - start_time > timeout:
                    raise TimeoutError(f"no reply for {self.name} within {timeout} s: {error}") from None
                time.sleep(0.05)

    def write_data(self, offset, data, timeout=30):
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        self.run_request(lambda handle: handle.aio_pwrite(buffer, offset), timeout)
        self.expected[offset:offset + len(data)] = data

    def write_zeros(self, offset, length, timeout=30):
        self.run_request(lambda handle: handle.aio_zero(length, offset), timeout)
        self.expected[offset:offset + length] = bytes(length)

    def fill_range(self, start=0, end=None):
        end = end or len(self.expected)
        for offset in range(start, end, MIB):
            self.write_data(offset, os.urandom(min(MIB, end - offset)))

    def compare_range(self, offset, length, timeout=30):
        """Returns a description of the first difference from the acknowledged data, or None."""
        buffer = nbd.Buffer(length)
        self.run_request(lambda handle: handle.aio_pread(buffer, offset), timeout)
        actual, expected = buffer.to_bytearray(), self.expected[offset:offset + length]
        if actual == expected:
            return None
        index = next(
            index for index in range(0, length, 512) if actual[index:index + 512] != expected[index:index + 512]
        )
        return f"{'wrong data' if any(actual[index:index + 512]) else 'zeros'} at offset {offset + index}"

    def find_read_failure(self, timeout=30):
        try:
            for offset in range(0, len(self.expected), MIB):
                if difference := self.compare_range(offset, min(MIB, len(self.expected) - offset), timeout):
                    return difference
        except (nbd.Error, TimeoutError) as error:
            return str(error)
        return None


def find_read_failures(volumes, timeout=30):
    failures = {}

    def check_volume(volume):
        if failure := volume.find_read_failure(timeout):
            failures[volume.name] = failure

    threads = [threading.Thread(target=check_volume, args=[volume]) for volume in volumes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return dict(sorted(failures.items()))


class RandomLoad:
    """Random writes, zeroing and verified reads, on one thread per volume."""

    def __init__(self, volumes, delay=0.01, timeout=90):
        self.volumes, self.delay, self.timeout = volumes, delay, timeout
        self.errors, self.request_count, self.stop_event = [], 0, threading.Event()
        self.threads = [threading.Thread(target=self.run_requests, args=[volume], daemon=True) for volume in volumes]
        for thread in self.threads:
            thread.start()

    def run_requests(self, volume):
        while not self.stop_event.wait(self.delay):
            length = random.choice([512, 4096, 4096, 8192, 512 * random.randint(1, 128), 64 * KIB])
            alignment = random.choice([512, 4096])
            offset = random.randrange((len(volume.expected) - length) // alignment) * alignment
            choice = random.random()
            try:
                if choice < 0.6:
                    data = os.urandom(length) if choice < 0.4 else os.urandom(128) * (length // 128)
                    volume.write_data(offset, data, self.timeout)
                elif choice < 0.65:
                    volume.write_zeros(offset, length, self.timeout)
                elif difference := volume.compare_range(offset, length, self.timeout):
                    self.errors.append(f"{volume.name}: {difference}")
                    return
                self.request_count += 1
            except (nbd.Error, TimeoutError) as error:
                if error.errno != "ENOSPC":
                    self.errors.append(f"{volume.name}: {error}")
                    return

    def take_max_latency(self):
        latency = max(volume.max_latency for volume in self.volumes)
        for volume in self.volumes:
            volume.max_latency = 0
        return round(latency, 1)

    def stop_load(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        return self.errors


def remove_arrays():
    for array in arrays:
        array.remove_array()


def run_main(detect_bug):
    common.run_reproduction(detect_bug, remove_arrays, exit_process=os._exit)  # Client threads can still be retrying.
