"""A local array with process and network faults, and a minimal NBD client. Partitions need root, nft and ip."""
import ctypes
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import tomllib
from pathlib import Path

import common
from common import BASE_PORT, BINARY, CONTROLLERS, DRIVES, KIB, MIB  # noqa: F401
from log_identity import erase_log_identity

OBJECT_STORE = "object-store"
CLONE_NEWNET = 0x40000000
# All nodes have one address, so each controller runs with its own group id, which marks the connections that it opens.
GROUP_IDS = dict(zip(CONTROLLERS, (61000, 61001)))
MARK_RULES = "\n".join(f"meta skgid {value} ct state new ct mark set {value}" for value in GROUP_IDS.values())
RULESET = f"""table inet partition {{
    chain marks {{
        type filter hook output priority 0
        {MARK_RULES}
    }}
    chain drops {{
        type filter hook input priority 0
    }}
}}
"""


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def enter_network_namespace():
    """Moves this thread, and the threads and processes that it starts, to a new anonymous network namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.unshare(CLONE_NEWNET) == 0, f"unshare failed: {os.strerror(ctypes.get_errno())}"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_nft(RULESET)


def wait_until(predicate, timeout, description):
    result = common.wait_until(predicate, timeout, interval=0.05)
    assert result, f"timeout of {timeout} s: {description}"
    return result


class Array:
    def __init__(self):
        self.work_directory = Path(tempfile.mkdtemp(prefix="takeover-", dir="/dev/shm"))
        self.directory = self.work_directory / "array"
        self.config_path = self.directory / "vdarray.toml"
        self.processes = {}
        self.has_namespace = False

    def run_cli(self, *arguments, **options):
        return common.run_binary(*arguments, "--directory", self.directory, **options)

    def start(self, *settings, use_namespace=False):
        """Creates the array, and restarts its nodes as child processes."""
        if use_namespace:
            enter_network_namespace()
            self.has_namespace = True
        self.run_cli("cluster", "up", "--base-port", BASE_PORT, *(f"--set={setting}" for setting in settings))
        self.nodes = {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}
        self.commands = {
            name: [BINARY, *Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[1:-1]]
            for name, node in self.nodes.items()
        }
        self.config = tomllib.loads(self.config_path.read_text())
        self.token = (self.directory / "admin.token").read_text().strip()
        self.run_cli("cluster", "down")
        self.start_nodes(OBJECT_STORE, *DRIVES, *CONTROLLERS)
        self.wait_until_healthy()

    def start_nodes(self, *names, config_path=None):
        for name in names:
            erase_log_identity(self.directory / name / "log")
            command = [
                str(config_path) if config_path and word == str(self.config_path) else word
                for word in self.commands[name]
            ]
            with open(self.directory / "logs" / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, stdout=log_file, stderr=log_file, group=GROUP_IDS.get(name) if self.has_namespace else None
                )

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def pause_nodes(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume_nodes(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def wipe_drives(self, *names):
        for name in names:
            shutil.rmtree(self.directory / name)
            (self.directory / name / "data").mkdir(parents=True)

    def get_port_set(self, name):
        for node in self.config["controllers"]:
            if node["name"] == name:
                return f"{node['peer_port']}-{node['peer_port'] + self.config['controller'].get('worker_count', 8)}"
        if name == OBJECT_STORE:
            return str(self.nodes[name]["s3_port"])
        node = next(node for node in self.config["drives"] if node["name"] == name)
        return f"{{ {node['log_port']}, {node['bulk_port']} }}"

    def add_drop_rules(self, rules):
        assert self.has_namespace, "packet filters need use_namespace=True"
        run_nft("".join(f"add rule inet partition drops {rule}\n" for rule in rules))

    def drop_packets(self, senders, receivers, is_symmetric=True, action="drop"):
        links = [(sender, receiver) for sender in senders for receiver in receivers]
        if is_symmetric:
            links += [link[::-1] for link in links]
        rules = []
        for sender, receiver in links:
            if sender in GROUP_IDS:
                rules.append(f"ct mark {GROUP_IDS[sender]} tcp dport {self.get_port_set(receiver)} {action}")
            if receiver in GROUP_IDS:
                rules.append(f"ct mark {GROUP_IDS[receiver]} tcp sport {self.get_port_set(sender)} {action}")
        self.add_drop_rules(rules)

    def heal_links(self):
        assert self.has_namespace, "packet filters need use_namespace=True"
        run_nft("flush chain inet partition drops\n")

    def get_status(self, controller):
        return common.fetch_status(self.nodes[controller]["admin_port"], self.token, timeout=3)

    def describe_status(self, controller):
        status = self.get_status(controller)
        if status is None:
            return f"{controller}: no status"
        states = [(entry["state"], entry["is_leader"], entry["shard_count"]) for entry in status["controllers"]]
        problems = common.list_problems(status)
        return (
            f"{controller}: health={status['health']} is_serving={status['is_serving']} "
            f"tolerable_failures={status['tolerable_failures']} controllers={states} problems={problems}"
        )

    def wait_until_healthy(self, timeout=60):
        wait_until(lambda: (self.get_status(CONTROLLERS[0]) or {}).get("health") == "healthy", timeout, "health")

    def create_volumes(self, count, size="1G"):
        """Returns the entries of `volume list`, each with the log_drive_group of its shard."""
        self.run_cli("volume", "create", "--size", size, *(f"volume-{index}" for index in range(count)))
        shards = self.get_status(CONTROLLERS[0])["shards"]
        volumes = json.loads(self.run_cli("volume", "list", "--json").stdout)
        return [volume | {"log_drive_group": shards[volume["shard"]]["log_drive_group"]} for volume in volumes]

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text()

    def destroy(self):
        self.kill_nodes(*list(self.processes))
        self.run_cli("cluster", "down", check=False)
        if output_directory := os.environ.get("VDARRAY_KEEP_LOGS"):
            shutil.copytree(self.directory / "logs", output_directory, dirs_exist_ok=True)
        shutil.rmtree(self.work_directory)


class NbdClient:
    """Raises TimeoutError after `timeout` seconds without input, and another OSError if the connection ends."""

    READ, WRITE, TRIM, WRITE_ZEROES = 0, 1, 4, 6

    def __init__(self, volume_name, controller_index, timeout=10):
        self.socket = socket.create_connection(("127.0.0.1", BASE_PORT + controller_index), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.receive_bytes(18)
        name = volume_name.encode()
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self.receive_bytes(10)

    def receive_bytes(self, size):
        data = bytearray()
        while len(data) < size:
            chunk = self.socket.recv(size - len(data))
            if not chunk:
                raise ConnectionResetError("the controller closed the connection")
            data += chunk
        return bytes(data)

    def send_request(self, command, offset, length, data=b"", cookie=0):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length) + data)

    def receive_reply(self):
        _, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        if error:
            raise RuntimeError(f"NBD error {error}")
        return cookie

    def write_data(self, offset, data):
        self.send_request(self.WRITE, offset, len(data), data)
        self.receive_reply()

    def read_data(self, offset, length):
        self.send_request(self.READ, offset, length)
        self.receive_reply()
        return self.receive_bytes(length)

    def close(self):
        self.socket.close()


def run_main(detect_bug):
    """`detect_bug(array, is_control)` returns True if the bug shows."""
    array = Array()
    common.run_reproduction(lambda: detect_bug(array, common.IS_CONTROL), array.destroy)
