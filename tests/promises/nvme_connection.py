"""An NVMe/TCP host: one association with an admin queue and two I/O queues, for one namespace."""

import asyncio
import hashlib
import random
import struct

from connection import Connection, RequestError

COMMON_HEADER = struct.Struct("<BBBBI")  # Type, flags, header length, data offset, PDU length.
TRANSFER_HEADER = struct.Struct("<HHII4x")  # Command id, transfer tag, data offset, data length.
COMMAND_HEADER = struct.Struct("<BBHI16xQI3xB")  # Opcode, flags, command id, namespace id, SGL descriptor.
COMPLETION = struct.Struct("<I8xHH")  # Result, command id, status.
IC_REQUEST, CAPSULE_COMMAND, CAPSULE_RESPONSE, H2C_DATA, C2H_DATA, READY_TO_TRANSFER = 0, 4, 5, 6, 7, 9
IC_SIZE = 128
FLAG_LAST_PDU, FLAG_SUCCESS, FLAG_SGL = 0x04, 0x08, 0x40
SGL_IN_CAPSULE, SGL_TRANSPORT = 0x01, 0x5A
GET_LOG_PAGE, IDENTIFY, SET_FEATURES, EVENT_REQUEST, KEEP_ALIVE, FABRICS = 0x02, 0x06, 0x09, 0x0C, 0x18, 0x7F
PROPERTY_SET, CONNECT = 0, 1
IO_OPCODES = {"write": 0x01, "read": 0x02, "zero": 0x08}
DATASET_MANAGEMENT, DEALLOCATE_ATTRIBUTE = 0x09, 1 << 2
CONFIGURATION_PROPERTY, CONFIGURATION_ENABLED = 0x14, 0x00460001
QUEUE_COUNT_FEATURE, EVENT_FEATURE, ANA_CHANGE_NOTICES = 0x07, 0x0B, 1 << 11
IDENTIFY_NAMESPACE, IDENTIFY_ACTIVE_NAMESPACES, IDENTIFY_SIZE = 0, 2, 4096
PATH_STATUS_TYPE = 3
DYNAMIC_CONTROLLER_ID = 0xFFFF
IO_QUEUE_COUNT = 2
ADMIN_QUEUE_SIZE, IO_QUEUE_SIZE = 32, 128
MAX_IN_CAPSULE_SIZE = 8192
MAX_DATA_PDU_SIZE = 32768
KEEP_ALIVE_TIMEOUT_MS = 30000


def encode_pdu(pdu_type, flags, header, data=b""):
    header_size = COMMON_HEADER.size + len(header)
    data_offset = header_size if data else 0
    return COMMON_HEADER.pack(pdu_type, flags, header_size, data_offset, header_size + len(data)) + header + data


class NvmeConnection(Connection):
    def __init__(self, address, subsystem_nqn, host_nqn, volume_name):
        super().__init__()
        self._address = address
        self._subsystem_nqn = subsystem_nqn.encode()
        self._host_nqn = host_nqn.encode()
        self._volume_name = volume_name.encode()
        self._queues = []
        self._buffers = {}
        self._namespace_id = None
        self._block_size = None

    async def open(self):
        controller_id = await self._connect_queue(DYNAMIC_CONTROLLER_ID, ADMIN_QUEUE_SIZE) & 0xFFFF
        await self._send_admin(FABRICS, PROPERTY_SET, [0, CONFIGURATION_PROPERTY, CONFIGURATION_ENABLED])
        await self._send_admin(SET_FEATURES, 0, [QUEUE_COUNT_FEATURE, (IO_QUEUE_COUNT - 1) * 0x10001])
        await self._send_admin(SET_FEATURES, 0, [EVENT_FEATURE, ANA_CHANGE_NOTICES])
        await self._find_namespace()
        for _ in range(IO_QUEUE_COUNT):
            await self._connect_queue(controller_id, IO_QUEUE_SIZE)
        self._start_task(self._request_events())
        self._start_task(self._send_keep_alives())

    def submit(self, kind, offset, length, data):
        block_index = offset // self._block_size
        if kind == "zero" and random.random() < 0.5:
            block_range = struct.pack("<IIQ", 0, length // self._block_size, block_index)
            return self._send_command(random.choice(self._queues[1:]), DATASET_MANAGEMENT, self._namespace_id,
                                      [0, DEALLOCATE_ATTRIBUTE], block_range)
        dwords = [block_index & 0xFFFFFFFF, block_index >> 32, length // self._block_size - 1]
        return self._send_command(random.choice(self._queues[1:]), IO_OPCODES[kind], self._namespace_id, dwords, data,
                                  length if kind == "read" else 0)

    async def _connect_queue(self, controller_id, queue_size):
        reader, writer = await self._open_stream(self._address)
        self._send(writer, encode_pdu(IC_REQUEST, 0, bytes(IC_SIZE - COMMON_HEADER.size)))
        await reader.readexactly(IC_SIZE)
        self._start_task(self._receive_pdus(reader, writer))
        queue_id = len(self._queues)
        self._queues.append(writer)
        host_id = hashlib.sha256(self._host_nqn).digest()[:16]
        data = struct.pack("<16sH238x256s256s256x", host_id, controller_id, self._subsystem_nqn, self._host_nqn)
        dwords = [queue_id << 16, queue_size - 1, 0 if queue_id else KEEP_ALIVE_TIMEOUT_MS]
        return await self._send_command(writer, FABRICS, CONNECT, dwords, data)

    async def _find_namespace(self):
        """The vendor-specific area of a namespace, from byte 384, holds the name of its volume."""
        namespace_ids = await self._send_admin(IDENTIFY, 0, [IDENTIFY_ACTIVE_NAMESPACES], IDENTIFY_SIZE)
        for namespace_id in filter(None, struct.unpack("<1024I", namespace_ids)):
            namespace = await self._send_admin(IDENTIFY, namespace_id, [IDENTIFY_NAMESPACE], IDENTIFY_SIZE)
            if namespace[384:].rstrip(b"\0") == self._volume_name:
                format_index = namespace[26] & 0x0F
                self._namespace_id, self._block_size = namespace_id, 1 << namespace[130 + 4 * format_index]
                return
        raise RequestError(f"no namespace is named {self._volume_name}")

    async def _request_events(self):
        """Keeps an event request outstanding, and reads the log page of each notice, until the path is abandoned."""
        while not self.is_abandoned:
            log_id = await self._send_admin(EVENT_REQUEST, 0, []) >> 16 & 0xFF
            if not self.is_abandoned:
                await self._send_admin(GET_LOG_PAGE, 0xFFFFFFFF, [(4096 // 4 - 1) << 16 | log_id], 4096)
        await asyncio.Future()

    async def _send_keep_alives(self):
        while not self.is_abandoned:
            await self._send_admin(KEEP_ALIVE, 0, [])
            await asyncio.sleep(1)
        await asyncio.Future()

    def _send_admin(self, opcode, namespace_id, dwords, read_length=0):
        return self._send_command(self._queues[0], opcode, namespace_id, dwords, b"", read_length)

    def _send_command(self, writer, opcode, namespace_id, dwords, data, read_length=0):
        """dwords start at command dword 10. The result is the data if read_length > 0, else completion dword 0."""
        tag, reply = self._add_request()
        is_in_capsule = 0 < len(data) <= MAX_IN_CAPSULE_SIZE
        self._buffers[tag] = bytearray(b"\xff" * read_length) if read_length else data
        command = COMMAND_HEADER.pack(opcode, FLAG_SGL, tag, namespace_id, 0, read_length or len(data),
                                      SGL_IN_CAPSULE if is_in_capsule else SGL_TRANSPORT)
        command += struct.pack("<6I", *dwords, *[0] * (6 - len(dwords)))
        self._send(writer, encode_pdu(CAPSULE_COMMAND, 0, command, data if is_in_capsule else b""))
        return reply

    async def _receive_pdus(self, reader, writer):
        while True:
            pdu_type, flags, _, data_offset, size = COMMON_HEADER.unpack(await reader.readexactly(COMMON_HEADER.size))
            body = await reader.readexactly(size - COMMON_HEADER.size)
            if pdu_type == CAPSULE_RESPONSE:
                self._complete_command(*COMPLETION.unpack(body))
            elif pdu_type == C2H_DATA:
                tag, _, offset, length = TRANSFER_HEADER.unpack_from(body)
                self._buffers[tag][offset:offset + length] = body[data_offset - COMMON_HEADER.size:]
                if flags & FLAG_SUCCESS:
                    self._complete_command(0, tag, 0)
            else:
                assert pdu_type == READY_TO_TRANSFER, f"unexpected PDU of type {pdu_type}: {body.hex()}"
                if not self.is_abandoned:
                    self._send_data(writer, *TRANSFER_HEADER.unpack(body))

    def _send_data(self, writer, tag, transfer_tag, offset, length):
        for start in range(offset, offset + length, MAX_DATA_PDU_SIZE):
            end = min(start + MAX_DATA_PDU_SIZE, offset + length)
            header = TRANSFER_HEADER.pack(tag, transfer_tag, start, end - start)
            flags = FLAG_LAST_PDU if end == offset + length else 0
            self._send(writer, encode_pdu(H2C_DATA, flags, header, self._buffers[tag][start:end]))

    def _complete_command(self, result, tag, status):
        buffer = self._buffers.pop(tag)
        if status >> 1:
            error_type = ConnectionError if status >> 9 & 7 == PATH_STATUS_TYPE else RequestError
            self._complete_request(tag, error=error_type(f"NVMe status {status >> 1:#x}"))
        else:
            self._complete_request(tag, bytes(buffer) if isinstance(buffer, bytearray) else result)
