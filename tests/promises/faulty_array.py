"""A local array on which faults are injected and recorded."""

import dataclasses
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

from records import CONTROLLERS, DEPOSED_KIND, DRIVE_GROUPS, OBJECT_STORE, Fault, get_time

# Frequent flushes and small disks, so that faults also hit flushing and garbage collection.
SETTINGS = ["store.flush_age=3s", "drive.data_capacity=512MiB"]
RECOVERY_TIMEOUT = "120s"
COMMAND_TIMEOUT = 180


class CommandError(Exception):
    def __init__(self, arguments, result):
        super().__init__(f"{arguments} exited with {result.returncode}: {result.stderr}{result.stdout}")
        self.exit_status = result.returncode


def get_thread_states(pid):
    """Returns the set of the state letters in /proc of the threads of pid that have not exited."""
    try:
        paths = list(Path(f"/proc/{pid}/task").glob("*/stat"))
        return {path.read_text().rpartition(")")[2].split()[0] for path in paths} - {"Z", "X"}
    except (FileNotFoundError, ProcessLookupError):
        return get_thread_states(pid) if Path(f"/proc/{pid}").exists() else set()


class FaultyArray:
    def __init__(self, binary, directory, random_source, damage_random_source):
        self.directory = directory
        self.scenario = None  # The name under which faults are recorded.
        self.faults = []
        self.hold_interval = None  # The start and end times of the last `array hold`.
        self._binary = binary
        self._random = random_source
        self._damage_random = damage_random_source
        self._active_faults = {}
        self._peer_view_counts = {}  # By paused controller: _count_peer_views at the start of its pause.

    def run_cli(self, *arguments, uses_config=False):
        selection = ["--config", self.directory / "vdarray.toml"] if uses_config else ["--directory", self.directory]
        result = subprocess.run([self._binary, *arguments, *selection], capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT)
        if result.returncode != 0:
            raise CommandError(arguments, result)
        return result.stdout

    def start(self, base_port, settings):
        port_options = ["--base-port", str(base_port)] if base_port else []
        self.run_cli("cluster", "up", *port_options, *(f"--set={setting}" for setting in SETTINGS + settings))
        self.wait_until_healthy()

    def stop(self):
        for fault in self._active_faults.values():
            fault.end_time = get_time()
        self.run_cli("cluster", "down")

    def wait_until_healthy(self):
        self.run_cli("status", "--wait-until-healthy", RECOVERY_TIMEOUT)
        for name, node in self._get_nodes().items():
            self._check_running(name, node["pid"])

    def restore_hold(self, name):
        """Restores the hold onto blank drives. The array must be stopped."""
        self.run_cli("cluster", "start-node", OBJECT_STORE)
        for drive in DRIVE_GROUPS[0] + DRIVE_GROUPS[1]:
            self.run_cli("cluster", "start-node", drive, "--wipe")
        self.run_cli("array", "restore", "--hold", name, "--replace-source", uses_config=True)
        for controller in CONTROLLERS:
            self.run_cli("cluster", "start-node", controller)
        self.wait_until_healthy()

    def count_shard_moves(self, destination):
        """destination is "worker" or "controller"."""
        logs = ((self.directory / f"logs/{name}.log").read_text() for name in CONTROLLERS)
        return sum(len(re.findall(f"to {destination} .* for balance", log)) for log in logs)

    def inject_faults(self, kinds):
        """kinds maps node names to "pause", "kill", or the kind of damage to the storage of a killed drive."""
        nodes = self._get_nodes()
        for name, kind in kinds.items():
            self._check_running(name, nodes[name]["pid"])
            os.kill(nodes[name]["pid"], signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        for name, kind in kinds.items():
            while get_thread_states(nodes[name]["pid"]) - {"T"}:
                time.sleep(0.001)
            self._active_faults[name] = Fault(self.scenario, kind, name, get_time())
            self.faults.append(self._active_faults[name])
            if kind == "pause" and name in CONTROLLERS:
                self._peer_view_counts[name] = self._count_peer_views(name)

    def recover_nodes(self, names=None):
        """Resumes or restarts names, or every failed node, in random order."""
        names = list(names or self._active_faults)
        for name in self._random.sample(names, len(names)):
            node, fault = self._get_nodes()[name], self._active_faults.pop(name)
            self._damage_storage(node, fault.kind)
            fault.end_time = get_time()
            if name in self._peer_view_counts and self._peer_view_counts.pop(name) < self._count_peer_views(name):
                self.faults.append(dataclasses.replace(fault, kind=DEPOSED_KIND))
            if fault.kind == "pause":
                os.kill(node["pid"], signal.SIGCONT)
            else:
                self.run_cli("cluster", "start-node", name, *(["--wipe"] if fault.kind == "wipe" else []))

    def set_bucket_denials(self, rules):
        endpoint = tomllib.loads((self.directory / "vdarray.toml").read_text())["object_store"]["endpoint"]
        request = urllib.request.Request(f"{endpoint}/?denials", json.dumps(rules).encode(), method="PUT")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).close()

    def run_on_old_logs(self, names, duration):
        """Runs killed drives on their snapshots for a while. They count as out until recover_nodes."""
        nodes = self._get_nodes()
        for name in names:
            os.rename(nodes[name]["log_path"], nodes[name]["log_path"] + ".current")
            self._damage_storage(nodes[name], "old_log")
            self.run_cli("cluster", "start-node", name)
        time.sleep(duration)
        for name, node in self._get_nodes().items():
            if name in names:
                self._check_running(name, node["pid"])
                os.kill(node["pid"], signal.SIGKILL)
                while get_thread_states(node["pid"]):
                    time.sleep(0.001)
                os.rename(node["log_path"] + ".current", node["log_path"])

    def _count_peer_views(self, controller):
        peer = CONTROLLERS[1 - CONTROLLERS.index(controller)]
        return (self.directory / f"logs/{peer}.log").read_text().count("leading view")

    def _damage_storage(self, node, kind):
        if kind == "kill" and node["role"] == "drive":
            shutil.copyfile(node["log_path"], self._get_snapshot_path(node))
        elif kind == "old_log":
            shutil.copyfile(self._get_snapshot_path(node), node["log_path"])
        elif kind == "wipe_local_disk":
            shutil.rmtree(node["data_directory"])
            os.mkdir(node["data_directory"])
        elif kind == "corrupt":
            strip_paths = sorted(path for path in Path(node["data_directory"]).rglob("*") if path.is_file())
            for path in [Path(node["log_path"]), *strip_paths]:
                self._corrupt_file(path)

    def save_log_snapshots(self):
        """Gives every drive an old log device. A snapshot is also taken whenever a killed drive restarts intact."""
        for node in self._get_nodes().values():
            if node["role"] == "drive":
                self._damage_storage(node, "kill")

    def _get_snapshot_path(self, node):
        return self.directory.parent / f"{node['name']}.old-log"

    def _corrupt_file(self, path):
        size = path.stat().st_size  # Depends on timing, so the draws must not advance the scenarios' generator.
        with open(path, "r+b") as file:
            for _ in range(1 + size // 2**20 if size else 0):
                file.seek(self._damage_random.randrange(size))
                file.write(self._damage_random.randbytes(1))

    def _get_nodes(self):
        return {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def _check_running(self, name, pid):
        if not get_thread_states(pid):
            raise RuntimeError(f"{name} exited without an injected fault; see {self.directory}/logs/{name}.log")
