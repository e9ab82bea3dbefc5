"""On a Linux host whose link to one controller flaps, an abandoned write overwrites a later, acknowledged one.

Trigger: the host uses the printed connect options. Its link to the volume's owner fails, so it writes through the other
controller. The link returns, and the host sends a write on it. The link then goes silent just after the array's notice,
so the host's next event request is delayed. Linux times out, retries the write on the other path, and writes newer
data. The link then delivers the delayed bytes and ends of stream in their order, 20 ms apart. No node fails.

Expected: the block keeps the newer data. With --control the link loses the delayed bytes. Needs root.
"""
import contextlib
import socket
import threading
import time

from clients_support import IS_CONTROL, harness, run_guest_and_cluster, run_main
from attached_guest import HOST_NAME, create_granted_volumes
from linux_guest import get_gateway_address

COMMAND_PDU, ASYNC_EVENT_REQUEST = 4, 0x0C


class FlappingLink:
    """A TCP proxy. It can refuse connections, or delay all traffic from the host's next event request on."""

    def __init__(self, port, target_port):
        self.is_down = self.is_armed = False
        self.delayed_chunks = None
        self._target_port, self._sockets, self._lock = target_port, [], threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close_connections(self):
        for connection in self._sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def end_delay(self, should_deliver):
        with self._lock:
            for destination, chunk in self.delayed_chunks:
                if should_deliver or not chunk:
                    self._deliver_chunk(destination, chunk)
                    time.sleep(0.02)
            self.delayed_chunks, self.is_armed = None, False

    def _accept_connections(self):
        while True:
            host = self._listener.accept()[0]
            if self.is_down:
                host.close()
                continue
            array = socket.create_connection(("127.0.0.1", self._target_port))
            self._sockets += [host, array]
            for arguments in [(host, array), (array, host)]:
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy_chunks, args=arguments, daemon=True).start()

    def _copy_chunks(self, source, destination):
        chunk = True
        while chunk:
            try:
                chunk = source.recv(harness.MIB)
            except OSError:
                chunk = b""
            has_event_request = any(
                chunk[offset] == COMMAND_PDU and chunk[offset + 8] == ASYNC_EVENT_REQUEST
                for offset in range(0, len(chunk) - 71, 72)
            )
            with self._lock:
                if self.is_armed and has_event_request and self.delayed_chunks is None:
                    self.delayed_chunks = []
                if self.delayed_chunks is None:
                    self._deliver_chunk(destination, chunk)
                else:
                    self.delayed_chunks.append((destination, chunk))

    @staticmethod
    def _deliver_chunk(destination, chunk):
        with contextlib.suppress(OSError):
            destination.sendall(chunk) if chunk else destination.shutdown(socket.SHUT_WR)


def detect_fault():
    with run_guest_and_cluster() as (guest, cluster):
        create_granted_volumes(cluster, "data")
        assert cluster.list_volumes()["data"]["owner"] == "controller-0"
        owner_port, proxy_port = cluster.get_node(0)["nvme_port"], cluster.base_port + 99
        link = FlappingLink(proxy_port, owner_port)
        for index, line in enumerate(cluster.run_cli("host", "connect-command", HOST_NAME).stdout.splitlines()):
            guest.run_command(
                line.replace("127.0.0.1", get_gateway_address(index)).replace(f"={owner_port}", f"={proxy_port}")
            )
        device = guest.wait_for_device("data")

        def write_block(text):
            guest.run_command(f"echo {text} | dd of={device} bs=4096 seek=100 conv=sync oflag=direct status=none")

        def read_block():
            return guest.run_command(f"dd if={device} bs=4096 skip=100 count=1 iflag=direct status=none | head -n 1")

        link.is_down = True
        link.close_connections()
        guest.wait_for_path_state(0, is_live=False)
        write_block("version-1")
        assert read_block() == "version-1"
        link.is_down = False
        guest.wait_for_path_state(0, is_live=True)
        time.sleep(2)

        link.is_armed = True
        start_time = time.monotonic()
        write_block("version-2")
        write_block("version-3")
        print(f"after {time.monotonic() - start_time:.1f} s of silence, the host reads {read_block()}")
        assert link.delayed_chunks, "the host sent no event request on the returned path"
        link.end_delay(should_deliver=not IS_CONTROL)
        time.sleep(2)
        contents = read_block()
        print(f"after the link has returned, the host reads {contents}")
        guest.assert_no_io_errors()
        return contents != "version-3"


run_main(detect_fault)
