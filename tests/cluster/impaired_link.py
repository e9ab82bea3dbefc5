"""A network namespace for one node, behind a link with adjustable loss, delay and bandwidth.

The link is a pair of TUN devices with a relay, so it needs no netem. Both ends have loopback addresses, which see every
volume. The caller must be in a network namespace of its own.
"""

import collections
import contextlib
import fcntl
import os
import random
import select
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness import run_command
from linux_guest import enter_network_namespace

NEAR_ADDRESS, FAR_ADDRESS = "127.0.0.1", "127.0.0.2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
MAX_QUEUE_SECONDS = 0.05


@dataclass
class Impairment:
    """Applies to each direction."""
    loss: float = 0
    delay_seconds: float = 0
    bits_per_second: float = float("inf")


def open_link_end(address, other_address):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"link", IFF_TUN | IFF_NO_PI))
    run_command("sysctl", "net.ipv4.conf.all.route_localnet=1", "net.ipv4.conf.link.route_localnet=1")
    commands = ["address del 127.0.0.1/8 dev lo", f"address add {address}/32 dev lo",
                "link set dev link up mtu 9000 txqueuelen 5000", f"route add {other_address} dev link src {address}"]
    run_command("ip", "-batch", "-", input="\n".join(commands))
    return descriptor


class ImpairedLink(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.impairment = Impairment()
        self._is_closed = threading.Event()
        self._far_thread = self.enter_context(ThreadPoolExecutor(1))
        namespace = contextlib.ExitStack()
        self.run_at_far_end(namespace.enter_context, enter_network_namespace())
        self.callback(self.run_at_far_end, namespace.close)
        ends = [open_link_end(NEAR_ADDRESS, FAR_ADDRESS), self.run_at_far_end(open_link_end, FAR_ADDRESS, NEAR_ADDRESS)]
        for descriptor in ends:
            self.callback(os.close, descriptor)
        relays = self.enter_context(ThreadPoolExecutor(2))
        relays.map(self._relay_packets, ends, ends[::-1])
        self.callback(self._is_closed.set)

    def run_at_far_end(self, function, *arguments):
        return self._far_thread.submit(function, *arguments).result()

    def _relay_packets(self, source, destination):
        queue = collections.deque()  # Of (delivery time, packet).
        transfer_end_time = 0
        while not self._is_closed.is_set():
            timeout = max(queue[0][0] - time.monotonic(), 0) if queue else 0.1
            if select.select([source], [], [], timeout)[0]:
                packet, now, impairment = os.read(source, 65536), time.monotonic(), self.impairment
                if random.random() >= impairment.loss and transfer_end_time - now < MAX_QUEUE_SECONDS:
                    transfer_end_time = max(transfer_end_time, now) + 8 * len(packet) / impairment.bits_per_second
                    queue.append((transfer_end_time + impairment.delay_seconds, packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(destination, queue.popleft()[1])
