"""Local arrays, bucket access and NBD I/O for the restore scripts. Needs python3-libnbd, and rclone for copy_bucket."""
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import common
from common import BASE_PORT, BINARY, CONTROLLERS, IS_CONTROL, KIB, MIB, VOLUMES, poll_until, run_binary  # noqa: F401
from log_identity import erase_log_identity

WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="restore-", dir="/dev/shm"))
KEY_PATH = WORK_DIRECTORY / "encryption.key"  # Shared, so that each array can restore the others.
KEY_PATH.write_text(os.urandom(32).hex())
arrays = []
child_processes = []
qualified_names = {}  # By name, the last one that `array hold` printed.
write_data = functools.partial(common.write_data, timeout=30)
read_data = functools.partial(common.read_data, timeout=30)


def print_result(title, result):
    print(f"{title}: exit status {result.returncode}")
    for line in (result.stdout + result.stderr).strip().splitlines():
        print("    " + line)


def wait_until(predicate, description, timeout=60, interval=0.2):
    if not (value := common.wait_until(predicate, timeout, interval)):
        raise TimeoutError(f"condition not met within {timeout} s: {description}")
    return value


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
        settings = ("store.flush_age=200ms", f"encryption.key_file={KEY_PATH}", *settings)
        options = [f"--set={setting}" for setting in settings]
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
            erase_log_identity(self.directory / name / "log")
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
        return f"health={status['health']} problems={common.list_problems(status)}"

    def create_volumes(self, *names, size="64MiB"):
        self.run_cli("volume", "create", *names, "--size", size)

    def open_volume(self, volume, controller_index=0, timeout=10):
        return common.open_export(self.base_port + controller_index, volume, timeout)

    def fill_volumes(self, length=MIB, volumes=VOLUMES):
        contents = {volume: os.urandom(length) for volume in volumes}
        for volume, data in contents.items():
            write_data(self.open_volume(volume), data)
        return contents

    def find_read_failures(self, contents):
        return common.compare_contents(contents, lambda volume, length: read_data(self.open_volume(volume), length))

    def restore_array(self, *options, check=True):
        mode = [] if "--drill" in options else ["--replace-source"]
        return run_binary("array", "restore", "--config", self.config_path, *mode, *options, check=check)

    def verify_bucket(self, *options):
        result = run_binary("array", "verify", "--bucket-only", "--config", self.config_path, *options, check=False)
        assert "could verify an earlier hold" not in result.stderr, f"options={options} lacks a qualified hold name"
        return result

    def send_bucket_request(self, method, target, body=b""):
        port = self.get_node("object-store")["s3_port"]
        response, data = common.send_http_request(port, method, target, body, timeout=20)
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


def remove_arrays():
    common.kill_processes(child_processes)
    for array in arrays:
        array.run_cli("cluster", "down", check=False)
    shutil.rmtree(WORK_DIRECTORY)


def run_main(detect_bug):
    common.run_reproduction(detect_bug, remove_arrays)
