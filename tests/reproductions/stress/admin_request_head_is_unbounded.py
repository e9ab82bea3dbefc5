"""The admin port buffers a request's headers without limit, before it checks the token.

Trigger: a client without the token sends one request with 512 MiB of header lines to each controller's admin port.
Expected: the request is refused at the documented limit of 1 MiB (docs/security.md), and the memory stays bounded.
--control sends 512 KiB of header lines.
"""
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from field import MIB, get_node, run_main, start_array

HEADER_SIZE = MIB // 2 if "--control" in sys.argv else 512 * MIB
MAX_GROWTH = 128 * MIB
SEND_TIMEOUT = 100


def get_resident_size(name):
    return int(Path(f"/proc/{get_node(name)['pid']}/statm").read_text().split()[1]) * 4096


def measure_growth(name):
    initial_size = get_resident_size(name)
    lines = (b"X-Padding: " + b"a" * 4083 + b"\r\n") * 128
    sent_size, start_time = 0, time.monotonic()
    with socket.create_connection(("127.0.0.1", get_node(name)["admin_port"]), timeout=10) as connection:
        try:
            connection.sendall(b"GET /v1/status HTTP/1.1\r\n")
            while sent_size < HEADER_SIZE and time.monotonic() - start_time < SEND_TIMEOUT:
                connection.sendall(lines)
                sent_size += len(lines)
        except OSError as error:
            print(f"{name} ended the request: {error}")
        growth = get_resident_size(name) - initial_size
    duration = time.monotonic() - start_time
    time.sleep(3)
    print(
        f"{name} accepted {sent_size / MIB:.1f} MiB in {duration:.1f} s and grew by {growth / MIB:.0f} MiB; "
        f"{(get_resident_size(name) - initial_size) / MIB:.0f} MiB remain after the connection closed"
    )
    return growth


def detect_fault():
    start_array()
    with ThreadPoolExecutor() as executor:
        return max(executor.map(measure_growth, ["controller-0", "controller-1"])) > MAX_GROWTH


run_main(detect_fault)
