"""An NBD client: fixed newstyle negotiation with NBD_OPT_GO, and simple replies."""

import random
import struct

from connection import Connection, RequestError

GREETING = struct.Struct(">8s8sH")
OPTION = struct.Struct(">8sII")
OPTION_REPLY = struct.Struct(">QIII")
REQUEST = struct.Struct(">IHHQQI")
SIMPLE_REPLY = struct.Struct(">IIQ")
REQUEST_MAGIC, SIMPLE_REPLY_MAGIC = 0x25609513, 0x67446698
FLAG_FIXED_NEWSTYLE = 1
OPTION_GO = 7
REPLY_ACK, REPLY_ERROR_BIT = 1, 1 << 31
COMMANDS = {"read": 0, "write": 1, "zero": 6}
TRIM_COMMAND = 4  # The array promises zeroes after a discard too.
ESHUTDOWN = 108


class NbdConnection(Connection):
    def __init__(self, address, export_name):
        super().__init__()
        self._address = address
        self._export_name = export_name.encode()
        self._writer = None
        self._read_lengths = {}

    async def open(self):
        reader, self._writer = await self._open_stream(self._address)
        greeting = GREETING.unpack(await reader.readexactly(GREETING.size))
        assert greeting[:2] == (b"NBDMAGIC", b"IHAVEOPT"), f"invalid greeting {greeting}"
        option = struct.pack(">I", len(self._export_name)) + self._export_name + struct.pack(">H", 0)
        self._send(self._writer, struct.pack(">I", FLAG_FIXED_NEWSTYLE))
        self._send(self._writer, OPTION.pack(b"IHAVEOPT", OPTION_GO, len(option)) + option)
        reply_type = None
        while reply_type != REPLY_ACK:
            _, _, reply_type, length = OPTION_REPLY.unpack(await reader.readexactly(OPTION_REPLY.size))
            message = await reader.readexactly(length)
            if reply_type & REPLY_ERROR_BIT:
                raise RequestError(f"NBD_OPT_GO failed with {reply_type:#x}: {message}")
        self._start_task(self._receive_replies(reader))

    def submit(self, kind, offset, length, data):
        tag, reply = self._add_request()
        self._read_lengths[tag] = length if kind == "read" else 0
        command = TRIM_COMMAND if kind == "zero" and random.random() < 0.5 else COMMANDS[kind]
        self._send(self._writer, REQUEST.pack(REQUEST_MAGIC, 0, command, tag, offset, length) + data)
        return reply

    async def _receive_replies(self, reader):
        while True:
            magic, error, tag = SIMPLE_REPLY.unpack(await reader.readexactly(SIMPLE_REPLY.size))
            assert magic == SIMPLE_REPLY_MAGIC, f"invalid reply magic {magic:#x}"
            length = self._read_lengths.pop(tag)
            if error:
                error_type = ConnectionError if error == ESHUTDOWN else RequestError
                self._complete_request(tag, error=error_type(f"NBD error {error}"))
            else:
                self._complete_request(tag, await reader.readexactly(length))
