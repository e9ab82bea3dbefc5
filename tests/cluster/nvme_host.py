"""A minimal NVMe/TCP host whose test decides when bytes are sent and whether notices are answered."""

import re
import select
import socket
import struct

HOST_NQN = "nqn.2027-01.test:host"
TIMEOUT_SECONDS = 30
INITIALIZE_REQUEST, COMMAND, RESPONSE, WRITE_DATA, READ_DATA, READY_TO_TRANSFER = 0, 4, 5, 6, 7, 9
WRITE, READ, ASYNC_EVENT_REQUEST, FABRICS = 0x01, 0x02, 0x0C, 0x7F
GET_LOG_PAGE, IDENTIFY, SET_FEATURES, GET_FEATURES = 0x02, 0x06, 0x09, 0x0A
QUEUE_COUNT = 0x07
PROPERTY_SET, CONNECT = 0, 1
CONFIGURATION_PROPERTY = 0x14
LAST_PDU_FLAG = 0x04
LBA_SIZE = 512
NEEDS_AUTHENTICATION = 1 << 17


def encode_command(opcode, namespace_id=0, dwords=(0, 0, 0), data=b"", transfer_size=0):
    """Returns a command PDU. dwords are command dwords 10 to 12.

    Either data travels in the capsule, or transfer_size bytes travel in data PDUs.
    """
    header = struct.pack("<BBBBI", COMMAND, 0, 72, 72 if data else 0, 72 + len(data))
    sgl = struct.pack("<QI3xB", 0, len(data) or transfer_size, 0x01 if data else 0x5A)
    return header + struct.pack("<BBHI16x16s3I12x", opcode, 0x40, 0, namespace_id, sgl, *dwords) + data


def encode_write(volume_id, data):
    """Returns a write at offset 0."""
    return encode_command(WRITE, volume_id, (0, 0, len(data) // LBA_SIZE - 1), data)


def encode_read(volume_id, size, offset=0):
    return encode_command(READ, volume_id, (offset // LBA_SIZE, 0, size // LBA_SIZE - 1), transfer_size=size)


def receive_exactly(connection, size):
    received = b""
    while len(received) < size:
        chunk = connection.recv(size - len(received))
        if not chunk:
            raise ConnectionResetError("the controller closed the queue")
        received += chunk
    return received


def receive_result(connection):
    pdu_type, result, status = struct.unpack("<B7xQ6xH", receive_exactly(connection, 24))
    assert (pdu_type, status) == (RESPONSE, 0), f"received PDU type {pdu_type} with status {status:#x}"
    return result


def receive_completion(connection, transfer_size=0):
    """Returns the status code with its type, the result, and the data."""
    header, data = receive_exactly(connection, 24), b""
    if header[0] == READ_DATA:
        data, header = receive_exactly(connection, transfer_size), receive_exactly(connection, 24)
    result, status = struct.unpack("<8xQ6xH", header)
    return status >> 1 & 0x7FF, result, data


class Association:
    """An admin queue and its I/O queues. It sends no keep-alive commands."""

    def __init__(self, port, subsystem_nqn, host_nqn, keep_alive_ms=0, requested_queue_count=1, host_address=None,
                 host_id=bytes(16), authenticate=None, queue_size=32):
        """authenticate(queue, subsystem_nqn, host_nqn) is called for each queue whose Connect asks for it."""
        self._authenticate = authenticate
        self.authenticated_queue_count = 0
        self._port = port
        self._queue_size = queue_size
        self._host_id = host_id
        self._source_address = (host_address, 0) if host_address else None
        self._nqns = (subsystem_nqn.encode(), host_nqn.encode())
        self.admin_queue, self.controller_id = self._connect_queue(0, 0xFFFF, keep_alive_ms)
        self.admin_queue.sendall(encode_command(FABRICS, PROPERTY_SET, (0, CONFIGURATION_PROPERTY, 1)))
        receive_result(self.admin_queue)
        requested = (requested_queue_count - 1) * 0x10001
        _, granted, _ = self.execute_admin_command(SET_FEATURES, (QUEUE_COUNT, requested, 0))
        self.io_queues = [self._connect_queue(index + 1, self.controller_id)[0]
                          for index in range((granted & 0xFFFF) + 1)]
        self.io_queue = self.io_queues[0]
        self.send_event_request()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        for queue in [*self.io_queues, self.admin_queue]:
            queue.close()

    def execute_admin_command(self, opcode, dwords, namespace_id=0, transfer_size=0):
        """Returns the status code with its type, the result, and the data."""
        self.admin_queue.sendall(encode_command(opcode, namespace_id, dwords, transfer_size=transfer_size))
        return receive_completion(self.admin_queue, transfer_size)

    def send_event_request(self):
        self.admin_queue.sendall(encode_command(ASYNC_EVENT_REQUEST))

    def write_data(self, volume_id, data):
        self._send_io_command(encode_write(volume_id, data))
        receive_result(self.io_queue)

    def execute_io_command(self, pdu, transfer_size=0):
        """Returns as receive_completion does."""
        self._send_io_command(pdu)
        return receive_completion(self.io_queue, transfer_size)

    def _send_io_command(self, pdu):
        """Answers notices, as a live host does, until the I/O queue has the command's reply."""
        self.io_queue.sendall(pdu)
        while self.wait_for_input() is self.admin_queue:
            receive_result(self.admin_queue)
            self.send_event_request()

    def read_data(self, volume_id, size, offset):
        self.io_queue.sendall(encode_read(volume_id, size, offset))
        pdu_type, data_size = struct.unpack("<B15xI4x", receive_exactly(self.io_queue, 24))
        assert (pdu_type, data_size) == (READ_DATA, size)
        data = receive_exactly(self.io_queue, size)
        receive_result(self.io_queue)
        return data

    def start_data_transfer(self, volume_id, size):
        """Sends a write at offset 0 with its data outside the capsule, up to the first byte of that data."""
        self.io_queue.sendall(encode_command(WRITE, volume_id, (0, 0, size // LBA_SIZE - 1), transfer_size=size))
        pdu_type, tag, requested_size = struct.unpack("<B9xH4xI4x", receive_exactly(self.io_queue, 24))
        assert (pdu_type, requested_size) == (READY_TO_TRANSFER, size)
        header = struct.pack("<BBBBI", WRITE_DATA, LAST_PDU_FLAG, 24, 24, 24 + size)
        self.io_queue.sendall(header + struct.pack("<2xH4xI4x", tag, size))

    def wait_for_input(self):
        """Returns a readable queue, and prefers the I/O queue."""
        readable, _, _ = select.select([self.io_queue, self.admin_queue], [], [], TIMEOUT_SECONDS)
        assert readable, f"no queue had input within {TIMEOUT_SECONDS} s"
        return readable[0]

    def _connect_queue(self, queue_id, controller_id, keep_alive_ms=0):
        connection, result = self.open_queue(queue_id, controller_id, keep_alive_ms)
        if result & NEEDS_AUTHENTICATION:
            self._authenticate(connection, *self._nqns)
            self.authenticated_queue_count += 1
        return connection, result & 0xFFFF

    def open_queue(self, queue_id, controller_id, keep_alive_ms=0):
        """Returns the connection and the result of Connect."""
        connection = socket.create_connection(("127.0.0.1", self._port), TIMEOUT_SECONDS, self._source_address)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(struct.pack("<BBBBI120x", INITIALIZE_REQUEST, 0, 128, 0, 128))
        receive_exactly(connection, 128)
        data = struct.pack("<16sH238x256s256s256x", self._host_id, controller_id, *self._nqns)
        dwords = (queue_id << 16, self._queue_size - 1, keep_alive_ms)
        connection.sendall(encode_command(FABRICS, CONNECT, dwords, data))
        return connection, receive_result(connection)


def get_subsystem_nqn(cluster):
    return re.search(r"--nqn=(\S+)", cluster.run_cli("host", "connect-command").stdout).group(1)


def create_association(cluster, controller, **options):
    return Association(cluster.get_node(controller)["nvme_port"], get_subsystem_nqn(cluster), HOST_NQN, **options)


def get_namespace_id(cluster, host_name, volume_name):
    """Differs from the volume's id if the grant follows a revocation or an undeletion."""
    host = next(host for host in cluster.run_json("host", "list") if host["name"] == host_name)
    return host["namespace_ids"][volume_name]
