"""Debian's kernel as an NBD client whose write the network delays beyond its timeout."""

import contextlib
import socket
import threading

import pytest

from guest_image import build_guest_image
from harness import KIB
from linux_guest import LinuxGuest, get_gateway_address
from nbd_host import HOST_ADDRESSES, register_host

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    packages = ["nbd-client", "libnl-3-200", "libnl-genl-3-200"]
    return build_guest_image(tmp_path_factory.mktemp("guest"), extra_packages=packages)


class DelayingProxy:
    """Forwards connections from HOST_ADDRESSES[0], and withholds a stream from the first write of OLD_DATA on."""

    def __init__(self, listener, target_port):
        self._first_match = threading.Lock()
        self._delayed_bytes = b""
        self._delayed_server = None
        self._response_event = threading.Event()
        threading.Thread(target=self._accept_connections, args=(listener, target_port), daemon=True).start()

    def deliver_write(self):
        """Returns once the array has answered the write or closed its connection."""
        self._delayed_server.sendall(self._delayed_bytes)
        assert self._response_event.wait(30)

    def _accept_connections(self, listener, target_port):
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", target_port), source_address=(HOST_ADDRESSES[0], 0))
                for target in (self._forward_requests, self._forward_replies):
                    threading.Thread(target=target, args=(client, server), daemon=True).start()

    def _forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(64 * KIB):
                if OLD_DATA[:512] in data and self._first_match.acquire(blocking=False):
                    self._delayed_server = server
                if server is self._delayed_server:
                    self._delayed_bytes += data
                else:
                    server.sendall(data)

    def _forward_replies(self, client, server):
        with contextlib.suppress(OSError):
            while (data := server.recv(64 * KIB)) and server is not self._delayed_server:
                client.sendall(data)
        if server is self._delayed_server:
            self._response_event.set()


def try_write_block(guest, device, character):
    guest.run_command(f"head -c 4096 /dev/zero | tr '\\0' {character} >/tmp/block")
    return guest.run_command(f"dd if=/tmp/block of={device} bs=4096 oflag=direct conv=fsync; echo $?").endswith("0")


@pytest.mark.parametrize("export_name", ["data", "data?client=guest&generation=1"], ids=["plain", "generation"])
@pytest.mark.parametrize("connection_count", [1, 2])
def test_a_write_that_timed_out_does_not_overwrite_newer_data(
        image, isolated_network, cluster, export_name, connection_count):
    cluster.create_volumes("data")
    register_host(cluster, "data")
    console_path = cluster.scratch_directory / "console.log"
    with socket.create_server(("127.0.0.1", 0)) as listener, LinuxGuest(image, console_path, timeout=240) as guest:
        proxy = DelayingProxy(listener, cluster.get_node(0)["nbd_port"])
        command = f"/opt/sbin/nbd-client {get_gateway_address(0)} {listener.getsockname()[1]} -N '{export_name}' -t 3"
        guest.run_command(f"{command} /dev/nbd0 -C {connection_count} || true")
        device = "/dev/nbd0"
        if "server does not support multiple connections" in guest.run_command("dmesg | grep nbd"):
            device = "/dev/nbd1"
            guest.run_command(f"{command} {device}")
        # With a second connection Linux retries the write there. Otherwise it fails, and the device is attached again.
        if not try_write_block(guest, device, "o"):
            device = "/dev/nbd2"
            guest.run_command(f"{command} {device}")
        assert try_write_block(guest, device, "n")
        proxy.deliver_write()
        assert cluster.read_volume("data", 4 * KIB) == NEW_DATA
