"""Local arrays, bucket access and NBD I/O for the restore scripts. Needs python3-libnbd, and rclone for copy_bucket."""
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import nbd

KIB, MIB = 2**10, 2**20
BINARY = os.path.abspath(os.environ.get("VDARRAY", "build/release/vdarray"))
BASE_PORT = int(os.environ.get("VDARRAY_BASE_PORT", 19000))
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="restore-", dir="/dev/shm"))
IS_CONTROL = "--control" in sys.argv
CONTROLLERS = ["controller-0", "controller-1"]
VOLUMES = [f"volume-{index}" for index in range(8)]
arrays = []
child_processes = []
qualified_names = {}  # By name, the last one that `array hold` printed.


def run_binary(*arguments, check=True, timeout=120):
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)
    assert not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result


def print_result(title, result):
    print(f"{title}: exit status {result.returncode}")
    for line in (result.stdout + result.stderr).strip().splitlines():
        print("    " + line)


def wait_until(predicate, description, timeout=60, interval=0.2):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition not met within {timeout} s: {description}")
        time.sleep(interval)
    return value


def poll_until(handle, predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no NBD reply within {timeout} s")
        handle.poll(50)


def write_data(handle, data, offset=0, timeout=30):
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
    poll_until(handle, lambda: handle.aio_command_completed(cookie), timeout)


def read_data(handle, length, offset=0, timeout=30):
    buffer = nbd.Buffer(length)
    cookie = handle.aio_pread(buffer, offset)
    poll_until(handle, lambda: handle.aio_command_completed(cookie), timeout)
    return bytes(buffer.to_bytearray())


class Array:
    """One `vdarray cluster` directory, with its own object store stand-in and a block of port_count ports."""

    def __init__(self, name, port_count=100):
        self.directory = WORK_DIRECTORY / name
        self.config_path = self.directory / "vdarray.toml"
        self.base_port = BASE_PORT + sum(array.port_count for array in arrays)
        self.port_count = port_count
        arrays.append(self)

    def run_cli(self, *arguments, **options):
        result = run_binary(*arguments, "--directory", self.directory, **options)
        if arguments[:2] == ("array", "hold") and (match := re.search(r"([\w-]+)@\S+Z", result.stdout + result.stderr)):
            qualified_names[match[1]] = match[0]
        return result

    def start_array(self, *settings, drive_count=14):
        options = [f"--set={setting}" for setting in ("store.flush_age=200ms", *settings)]
        self.run_cli("cluster", "up", "--base-port", self.base_port, "--drive-count", drive_count, *options)
        return self

    def start_empty_bucket(self, *settings, drive_count=14):
        """Writes the configuration, and leaves only the stand-in running, without objects."""
        self.start_array(*settings, drive_count=drive_count).run_cli("cluster", "down")
        for name in ["object-store", *self.list_drives()]:
            shutil.rmtree(self.directory / name)
        self.start_nodes("object-store")
        return self

    def list_nodes(self):
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def list_drives(self):
        return [node["name"] for node in self.list_nodes() if node["role"] == "drive"]

    def get_node(self, name):
        return next(node for node in self.list_nodes() if node["name"] == name)

    def get_endpoint(self):
        return f"http://127.0.0.1:{self.get_node('object-store')['s3_port']}"

    def is_node_running(self, name):
        try:
            return str(self.directory).encode() in Path(f"/proc/{self.get_node(name)['pid']}/cmdline").read_bytes()
        except (OSError, KeyError):
            return False

    def signal_nodes(self, signal_number, *names):
        for pid in [self.get_node(name)["pid"] for name in names if self.is_node_running(name)]:
            os.kill(pid, signal_number)

    def kill_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.run_cli("cluster", "stop-node", name, check=False)

    def kill_all_nodes(self):
        """Leaves the stand-in running."""
        self.kill_nodes(*CONTROLLERS, *self.list_drives())

    def start_nodes(self, *names):
        for name in names:
            self.run_cli("cluster", "start-node", name)

    def start_blank_drives(self):
        for name in self.list_drives():
            self.run_cli("cluster", "start-node", name, "--wipe")

    def start_controllers(self):
        self.start_nodes(*CONTROLLERS)
        self.wait_for_status(
            lambda status: status["is_serving"]
            and status["health"] != "stalled"
            and all(controller["state"] == "up" for controller in status["controllers"]),
            "both controllers serve",
        )

    def set_config_value(self, key, value):
        """value=None removes the key."""
        text = re.sub(rf"(?m)^{re.escape(key)} = .*\n", "", self.config_path.read_text())
        self.config_path.write_text(text if value is None else f'{key} = "{value}"\n' + text)

    def get_status(self):
        output = self.run_cli("status", "--json", check=False).stdout
        return json.loads(output) if output else None

    def wait_for_status(self, predicate, description, timeout=60):
        return wait_until(lambda: (status := self.get_status()) and predicate(status) and status, description, timeout)

    def wait_until_healthy(self, timeout=60):
        return self.wait_for_status(lambda status: status["health"] == "healthy", "health is healthy", timeout)

    def wait_until_restorable(self):
        time.sleep(0.5)
        self.wait_for_status(lambda status: status["object_store"]["lag_seconds"] == 0, "lag_seconds is 0")

    def describe_status(self):
        status = self.get_status()
        problems = [f"{problem['description']} ({problem['action']})" for problem in status["problems"]]
        return f"health={status['health']} problems={problems}"

    def create_volumes(self, *names, size="64MiB"):
        self.run_cli("volume", "create", *names, "--size", size)

    def open_volume(self, volume, controller_index=0, timeout=10):
        handle = nbd.NBD()
        handle.aio_connect_uri(f"nbd://127.0.0.1:{self.base_port + controller_index}/{volume}")
        poll_until(handle, handle.aio_is_ready, timeout)
        return handle

    def fill_volumes(self, length=MIB, volumes=VOLUMES):
        contents = {volume: os.urandom(length) for volume in volumes}
        for volume, data in contents.items():
            write_data(self.open_volume(volume), data)
        return contents

    def find_read_failures(self, contents):
        failures = {}
        for volume, expected in contents.items():
            try:
                actual = read_data(self.open_volume(volume), len(expected))
                if actual != expected:
                    failures[volume] = "wrong data" if any(actual) else "zeros"
            except (nbd.Error, TimeoutError) as error:
                failures[volume] = error.errno or str(error)
        return failures

    def restore_array(self, *options, check=True):
        mode = [] if "--drill" in options else ["--replace-source"]
        return run_binary("array", "restore", "--config", self.config_path, *mode, *options, check=check)

    def verify_bucket(self, *options):
        return run_binary("array", "verify", "--bucket-only", "--config", self.config_path, *options, check=False)

    def send_bucket_request(self, method, target, body=b""):
        connection = http.client.HTTPConnection("127.0.0.1", self.get_node("object-store")["s3_port"], timeout=20)
        connection.request(method, target, body)
        response = connection.getresponse()
        data = response.read()
        connection.close()
        assert response.status < 300, f"{method} {target} returned status={response.status}"
        return data

    def set_denials(self, rules):
        self.send_bucket_request("PUT", "/?denials", json.dumps(rules).encode())

    def list_keys(self, prefix=""):
        keys = (name.replace("+", "/") for name in os.listdir(self.directory / "object-store"))
        return sorted(key for key in keys if key.startswith(prefix) and "/" in key)

    def delete_keys(self, keys):
        for key in keys:
            self.send_bucket_request("DELETE", f"/vdarray/{key}")


def start_bucket_copy(source, destination, *flags):
    paths = [f":s3,provider=Other,endpoint='{array.get_endpoint()}':vdarray" for array in (source, destination)]
    environment = {
        "PATH": os.environ["PATH"],
        "RCLONE_CONFIG": "",
        "RCLONE_S3_ACCESS_KEY_ID": "dummy",
        "RCLONE_S3_SECRET_ACCESS_KEY": "dummy",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    # The stand-in implements neither HEAD nor listings with a delimiter.
    command = [
        "rclone",
        "copy",
        "--quiet",
        "--retries=1",
        "--s3-no-check-bucket",
        "--fast-list",
        "--use-server-modtime",
        "--s3-no-head",
        "--s3-no-head-object",
        "--s3-list-version=2",
        "--size-only",
        *flags,
        *paths,
    ]
    child_processes.append(subprocess.Popen(command, env=environment, stderr=open(WORK_DIRECTORY / "rclone.log", "a")))
    return child_processes[-1]


def copy_bucket(source, destination, *flags):
    """Ignores the exit status, because docs/recovery.md expects errors."""
    start_bucket_copy(source, destination, *flags).wait(timeout=120)


def run_main(detect_fault):
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(2))
    try:
        exit_code = 1 if detect_fault() else 0
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        for process in child_processes:
            process.kill()
            process.wait()
        for array in arrays:
            array.run_cli("cluster", "down", check=False)
        shutil.rmtree(WORK_DIRECTORY)
    print(["PASS", "FAIL", "SETUP ERROR"][exit_code])
    sys.exit(exit_code)
