"""A fork of an array in another network namespace, and a relay to their bucket."""
import copy
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from takeover_support import DRIVES, MIB, OBJECT_STORE, enter_network_namespace

faults = {"put_delay": 0}


def forward_bytes(source, target):
    with suppress(OSError):
        while data := source.recv(MIB):
            if data.startswith(b"PUT ") and ("--all" in sys.argv or b"token" in data[:100]):
                time.sleep(faults["put_delay"])
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connections(listener, address):
    while True:
        try:
            sockets = listener.accept()[0], socket.create_connection(address)
        except OSError:
            continue
        for pair in sockets, sockets[::-1]:
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


class Fork:
    """A copy of the drives of `array`, with the same addresses in another network namespace, and the same bucket."""

    def __init__(self, array):
        self.original, self.executor = array, ThreadPoolExecutor(1, initializer=enter_network_namespace)
        self.array = copy.copy(array)
        self.array.directory, self.array.processes = array.work_directory / "fork", {}
        (self.array.directory / "logs").mkdir(parents=True)
        names = [*DRIVES, "vdarray.toml", "array.secret", "admin.token", "encryption.key"]
        paths = [array.directory / name for name in names]
        subprocess.run(["cp", "-a", *paths, self.array.directory], check=True)
        address = ("127.0.0.1", array.nodes[OBJECT_STORE]["s3_port"])
        listener = self.run_function(lambda: socket.create_server(address, backlog=1024))
        threading.Thread(target=relay_connections, args=(listener, address), daemon=True).start()

    def run_function(self, function):
        return self.executor.submit(function).result()

    def start_nodes(self, *names):
        self.run_function(lambda: self.array.start_nodes(*names, config_path=self.array.directory / "vdarray.toml"))
        self.original.processes |= {f"fork-{name}": self.array.processes[name] for name in names}

    def describe_status(self, controller):
        return self.run_function(lambda: self.array.describe_status(controller))
