"""Reads that precede NBD_CMD_DISC stall if the client shuts down its output while the array's input is paused.

Trigger: a host sends 500 reads of 1 MiB, so the array pauses its input. It then sends NBD_CMD_DISC and shuts down its
output, as nbd_shutdown() does, and keeps reading the replies.

Expected (docs/guarantees.md): every read is answered, without a gap of seconds. --control sends no NBD_CMD_DISC.
"""
import socket
import struct
import time

import nbd
from clients_support import IS_CONTROL, harness, run_cluster, run_main

REQUEST = struct.Struct(">IHHQQI")
REQUEST_MAGIC, NBD_CMD_READ, NBD_CMD_DISC, REPLY_HEADER_SIZE = 0x25609513, 0, 2, 16
READ_COUNT, BATCH_SIZE, MAX_GAP = 500, 50, 3


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        cluster.write_volume("data", b"a" * harness.MIB)
        handle = nbd.NBD()
        handle.set_request_structured_replies(False)
        handle.connect_uri(cluster.get_nbd_uri("data"))
        connection = socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM)
        connection.settimeout(20)
        for _ in range(READ_COUNT // BATCH_SIZE):
            connection.sendall(REQUEST.pack(REQUEST_MAGIC, 0, NBD_CMD_READ, 1, 0, harness.MIB) * BATCH_SIZE)
            time.sleep(0.02)  # Separate segments, so that some arrive during the pause.
        if not IS_CONTROL:
            connection.sendall(REQUEST.pack(REQUEST_MAGIC, 0, NBD_CMD_DISC, 0, 0, 0))
            connection.shutdown(socket.SHUT_WR)
        remaining_size, gaps = READ_COUNT * (harness.MIB + REPLY_HEADER_SIZE), []
        while remaining_size:
            start_time = time.monotonic()
            size = len(connection.recv(harness.MIB))
            gaps.append(time.monotonic() - start_time)
            if size == 0:
                break
            remaining_size -= size
        long_gaps = [round(gap, 1) for gap in gaps if gap > MAX_GAP]
        print(f"remaining_size={remaining_size} duration={sum(gaps):.1f} s long_gaps={long_gaps}")
        print(*[line for line in cluster.read_log("controller-0").splitlines() if "closing" in line])
        return remaining_size > 0 or bool(long_gaps)


run_main(detect_fault)
