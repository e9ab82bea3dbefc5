"""A controller that closes its client ports while read data is queued sends no wrong byte. Digests are off."""

import contextlib
import io
import os
import select
import socket
import struct

from checked_load import run_checked_load, wait_until_balanced, wait_until_sole_owner
from harness import CONTROLLERS, KIB
from nvme_host import READ_DATA, RESPONSE, TIMEOUT_SECONDS, create_association, encode_read

READ_SIZE = 512 * KIB
READ_COUNT = 30  # Their data exceeds the socket buffers, so a send is in progress until the connection closes.


def receive_until_closed(connection):
    received = bytearray()
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(READ_SIZE):
            received += chunk
    return received


def verify_read_data(received, expected):
    """Returns the number of data bytes in the PDUs of received, of which the last may be truncated."""
    stream, verified_size = io.BytesIO(received), 0
    while len(header := stream.read(24)) == 24:
        pdu_type, pdu_size, offset = struct.unpack("<B3xI4xI8x", header)
        assert pdu_type in (READ_DATA, RESPONSE)
        data = stream.read(pdu_size - len(header))
        is_correct = data == expected[offset:offset + len(data)]
        assert is_correct, f"wrong data in the PDU that ends at byte {stream.tell()}"
        verified_size += len(data)
    return verified_size


def test_reads_that_are_cut_off_by_a_controller_reset_contain_no_wrong_byte(cluster):
    contents = {name: os.urandom(READ_SIZE) for name in ("first", "second")}  # One on each controller.
    cluster.create_volumes(*contents)
    volumes = cluster.list_volumes()
    for name, data in contents.items():
        cluster.write_volume(name, data)

    # The load verifies complete reads, and reuses the buffers that the closed connections release.
    with run_checked_load(cluster, "--protocol=nvme") as load, contextlib.ExitStack() as stack:
        queues = {name: stack.enter_context(create_association(cluster, 0)).io_queue for name in contents}
        for name, queue in queues.items():
            queue.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * KIB)
            queue.sendall(encode_read(volumes[name]["id"], READ_SIZE) * READ_COUNT)
            assert select.select([queue], [], [], TIMEOUT_SECONDS)[0], f"no data of volume {name} arrived"
        load.wait_for_seconds(1)
        cluster.pause_nodes(CONTROLLERS[0])
        wait_until_sole_owner(cluster, CONTROLLERS[1])
        cluster.resume_nodes(CONTROLLERS[0])
        wait_until_balanced(cluster)
        load.wait_for_service()
        for name, queue in queues.items():
            assert 0 < verify_read_data(receive_until_closed(queue), contents[name]) < READ_COUNT * READ_SIZE
