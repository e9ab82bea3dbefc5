"""An array of unchanged vdarray processes in a private network namespace, with node and link faults. Needs root and
nft.

Each node runs under its own group id, by which nftables marks the connections that the node opens.
"""
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import common
import nbd
from common import BASE_PORT, BINARY, CONTROLLERS, MIB

BUCKET = "object-store"
NODE_NAMES = [*CONTROLLERS, BUCKET, *(f"drive-{index:02}" for index in range(56))]


def enter_network_namespace():
    """Runs this program again in a new network namespace, and exits with its status."""
    if os.environ.get("HISTORY_NAMESPACE"):
        return
    namespace = f"history-{os.getpid()}"
    if subprocess.run(["ip", "netns", "add", namespace]).returncode:
        sys.exit(2)
    try:
        subprocess.run(["ip", "-n", namespace, "link", "set", "lo", "up"], check=True)
        child = subprocess.Popen(
            ["ip", "netns", "exec", namespace, sys.executable, "-u", *sys.argv],
            env={**os.environ, "HISTORY_NAMESPACE": namespace},
        )
        signal.signal(signal.SIGTERM, lambda *arguments: child.terminate())
        sys.exit(child.wait())
    finally:
        subprocess.run(["ip", "netns", "delete", namespace])


def get_group_id(name):
    return 51000 + NODE_NAMES.index(name)


def get_group_drives(drive_group):
    return [f"drive-{index:02}" for index in range(7 * drive_group, 7 * drive_group + 7)]


def describe_status(status):
    """Omits the warnings about NVMe hosts, because the recorder's hosts have one path at a time."""
    descriptions = [problem["description"] for problem in (status or {}).get("problems", [])]
    return status and f"{status['health']}: {[text for text in descriptions if 'NVMe host' not in text]}"


class Array:
    def __init__(self, *settings):
        self.directory = Path(
            tempfile.mkdtemp(prefix="history-", dir=os.environ.get("HISTORY_ARRAY_DIRECTORY", "/dev/shm"))
        )
        self.settings, self.processes, self.paused_nodes, self.link_rules = settings, {}, set(), {}
        self.drive_group_count = 2

    def __enter__(self):
        try:
            self.run_cli("cluster", "up", "--base-port", BASE_PORT, *(f"--set={item}" for item in self.settings))
            self.run_cli("cluster", "down")
            self.token = (self.directory / "admin.token").read_text().strip()
            self.load_configuration()
            self.start_nodes(BUCKET, *self.get_drives(), *CONTROLLERS)
            assert self.wait_until_redundant(60), f"the new array is {describe_status(self.get_status())}"
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        self.kill_nodes(*self.processes)
        self.run_cli("cluster", "down", check=False)
        if (log_directory := os.environ.get("HISTORY_LOG_DIRECTORY")) and (self.directory / "logs").exists():
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.directory)

    def load_configuration(self):
        configuration = tomllib.loads((self.directory / "vdarray.toml").read_text())
        self.ports = {BUCKET: [int(configuration["object_store"]["endpoint"].rsplit(":", 1)[1])]}
        for node in configuration["controllers"] + configuration["drives"]:
            self.ports[node["name"]] = [value for key, value in node.items() if key.endswith("_port")]
            if "peer_port" in node:
                self.ports[node["name"]] += range(node["peer_port"] + 1, node["peer_port"] + 9)
        self.apply_link_rules()

    def get_drives(self):
        return [name for index in range(self.drive_group_count) for name in get_group_drives(index)]

    def run_cli(self, *arguments, check=True):
        return common.run_binary(*arguments, "--directory", self.directory, check=check)

    def get_controller_status(self, index, timeout=1):
        return common.fetch_status(BASE_PORT + 4 + index, self.token, timeout)

    def get_status(self):
        statuses = filter(None, map(self.get_controller_status, range(2)))
        return max(statuses, key=lambda status: status["is_serving"], default=None)

    def wait_until_redundant(self, timeout):
        def is_redundant():
            return all((self.get_controller_status(index) or {}).get("is_redundant") for index in range(2))

        return common.wait_until(is_redundant, timeout, interval=0.2)

    def start_nodes(self, *names):
        for name in names:
            if name in self.processes:
                continue
            arguments = [name.split("-")[0], "--name", name]
            if name == BUCKET:
                arguments = [
                    name,
                    "--data-directory",
                    self.directory / name,
                    f"--port={self.ports[name][0]}",
                    "--threads=4",
                ]
            with open(self.directory / "logs" / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [BINARY, *arguments, "--config", self.directory / "vdarray.toml"],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    group=get_group_id(name),
                )

    def kill_nodes(self, *names):
        common.kill_processes([self.processes.pop(name) for name in names if name in self.processes])
        self.paused_nodes -= set(names)

    def pause_nodes(self, *names):
        for name in set(names) & set(self.processes):
            self.processes[name].send_signal(signal.SIGSTOP)
            self.paused_nodes.add(name)

    def resume_nodes(self, *names):
        for name in set(names) & self.paused_nodes:
            self.paused_nodes.remove(name)
            self.processes[name].send_signal(signal.SIGCONT)

    def format_ports(self, name):
        return "{" + ",".join(map(str, self.ports[name])) + "}"

    def cut_links(self, name, peers, action="drop"):
        """Applies the nftables statement action to the packets between name and each of peers."""
        for peer in peers:
            self.link_rules[name, peer] = [
                f"ct mark {get_group_id(source)} tcp {field} {self.format_ports(target)} {action}"
                for source, target in [(name, peer), (peer, name)]
                for field in ["sport", "dport"]
            ]
        self.apply_link_rules()

    def isolate_nodes(self, *names, action="drop"):
        """Applies action to all packets of these nodes, including those of clients."""
        for name in names:
            self.link_rules[name, None] = [
                f"ct mark {get_group_id(name)} meta l4proto tcp {action}",
                *(f"tcp {field} {self.format_ports(name)} {action}" for field in ["sport", "dport"]),
            ]
        self.apply_link_rules()

    def restore_links(self, *names):
        self.link_rules = {key: rules for key, rules in self.link_rules.items() if names and key[0] not in names}
        self.apply_link_rules()

    def apply_link_rules(self):
        rules = "\n".join(rule for rules in self.link_rules.values() for rule in rules)
        marks = "\n".join(f"meta skgid {get_group_id(name)} ct mark set {get_group_id(name)}" for name in self.ports)
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"""
            table ip faults\ndelete table ip faults\ntable ip faults {{
                chain mark_connection {{\n{marks}\n}}
                chain output {{ type filter hook output priority 0; ct state new jump mark_connection; }}
                chain input {{ type filter hook input priority 0;\n{rules}\n}}\n}}""",
        )

    def end_faults(self):
        self.restore_links()
        self.resume_nodes(*self.paused_nodes)
        self.start_nodes(BUCKET, *self.get_drives(), *CONTROLLERS)

    def start_drive_group(self):
        """Appends 7 drives to the configuration file and starts them, for `array expand`."""
        names = get_group_drives(self.drive_group_count)
        with open(self.directory / "vdarray.toml", "a") as file:
            for name in names:
                port = BASE_PORT + 100 + 3 * int(name[-2:])
                (self.directory / name).mkdir()
                file.write(
                    f'\n[[drives]]\nname = "{name}"\nadmin_port = {port}\nlog_port = {port + 1}\n'
                    f'bulk_port = {port + 2}\nlog_path = "{name}/log"\ndata_directory = "{name}/data"\n'
                )
        self.drive_group_count += 1
        self.load_configuration()
        self.start_nodes(*names)


class Client(threading.Thread):
    """Repeats one kind of NBD request, and changes the controller after a connection error or `timeout` seconds."""

    def __init__(
        self, volume, operation="write", length=4096, interval=0.02, range_size=8 * MIB, controller_index=0, timeout=3
    ):
        super().__init__(daemon=True)
        self.volume, self.operation, self.length, self.interval = volume, operation, length, interval
        self.range_size, self.controller_index, self.timeout = range_size, controller_index, timeout
        self.reply_times, self.errors, self.stop_event = [time.monotonic()], [], threading.Event()
        self.start()

    def poll_until(self, handle, predicate):
        deadline = time.monotonic() + self.timeout
        while not predicate():
            if time.monotonic() > deadline or self.stop_event.is_set():
                raise TimeoutError(f"no NBD reply within {self.timeout} s")
            handle.poll(50)

    def run(self):
        handle, buffer = None, nbd.Buffer.from_bytearray(bytearray(os.urandom(self.length)))
        while not self.stop_event.wait(self.interval):
            try:
                if not handle:
                    handle = nbd.NBD()
                    handle.aio_connect_uri(f"nbd://127.0.0.1:{BASE_PORT + self.controller_index}/{self.volume}")
                    self.poll_until(handle, handle.aio_is_ready)
                offset = random.randrange(self.range_size // self.length) * self.length
                if self.operation == "trim":
                    cookie = handle.aio_trim(self.length, offset)
                else:
                    cookie = (handle.aio_pwrite if self.operation == "write" else handle.aio_pread)(buffer, offset)
                self.poll_until(handle, lambda: handle.aio_command_completed(cookie))
                self.reply_times.append(time.monotonic())
            except (nbd.Error, TimeoutError) as error:
                if error.errno in ["EIO", "ENOSPC"]:
                    self.errors.append(error.errno)
                    continue
                handle, self.controller_index = None, 1 - self.controller_index
                time.sleep(0.05)

    def get_longest_stall(self, start_time=0):
        times = [max(reply_time, start_time) for reply_time in self.reply_times] + [time.monotonic()]
        return round(max(later - earlier for earlier, later in zip(times, times[1:])), 1)


def run_main(detect_bug):
    enter_network_namespace()
    common.run_reproduction(lambda: detect_bug(common.IS_CONTROL))
