"""Clients that record each request and reply, and reconnect after a failure."""

import asyncio
import functools
import itertools
import logging
import random

from connection import RequestError
from payload import decode_payload, encode_payload
from records import Operation, get_time, write_record

MAX_PENDING_COUNT = 24
POLL_INTERVAL = 0.05
LATE_REPLY_TIMEOUT = 20  # How long an abandoned connection stays open.
MEAN_PATH_DURATION = 5  # Mean time between path changes that no failure causes.
CLOSE_PROBABILITY = 0.5  # That such a change closes the old connection with requests in flight.


class History:
    """Numbers and stores the operations of one volume."""

    def __init__(self, volume_id, file):
        self.volume_id = volume_id
        self.operation_ids = itertools.count(1)
        self.file = file


class RecordingClient:
    """Uses one controller. Nothing fences its unanswered writes, so it does not resend them.

    create_connection(controller) returns an unopened Connection.
    """

    def __init__(self, history, protocol, create_connection, controller):
        self.protocol = protocol
        self.controller = controller
        self._history = history
        self._create_connection = create_connection
        self._connection = None
        self._connect_time = 0
        self._pending_operations = {}  # Unanswered on the current connection, by id, oldest first.
        self._open_connections = set()
        self._timeout = LATE_REPLY_TIMEOUT

    @property
    def is_ready(self):
        return self._is_connected() and len(self._pending_operations) < MAX_PENDING_COUNT

    @property
    def is_idle(self):
        return not self._pending_operations

    def submit(self, kind, offset, length, fenced_ids=()):
        """Sends a request, and returns its Operation, which is updated and recorded when its result is known."""
        operation = Operation(next(self._history.operation_ids), kind, offset, length, get_time(),
                              fenced_ids=fenced_ids, protocol=self.protocol, controller=self.controller,
                              connect_time=self._connect_time)
        data = encode_payload(self._history.volume_id, offset, length, operation.id) if kind == "write" else b""
        self._pending_operations[operation.id] = operation
        reply = self._connection.submit(kind, offset, length, data)
        reply.add_done_callback(functools.partial(self._record_reply, self._connection, operation))
        return operation

    async def maintain_connection(self):
        """Runs until it is cancelled, and then closes every connection."""
        try:
            while True:
                if await self._connect():
                    self._resend_operations()
                    await self._use_connection()
                    self._abandon_connection()
                self._select_controller()
                await asyncio.sleep(POLL_INTERVAL)
        finally:
            for connection in self._open_connections:
                connection.close()

    def _is_connected(self):
        return self._connection is not None and not self._connection.is_closed

    def _is_responsive(self):
        oldest = next(iter(self._pending_operations.values()), None)
        return self._is_connected() and (oldest is None or get_time() - oldest.send_time < self._timeout)

    async def _connect(self):
        connection = self._create_connection(self.controller)
        self._open_connections.add(connection)
        try:
            await connection.connect()
        except (OSError, EOFError, RequestError) as error:
            if isinstance(error, RequestError):
                logging.warning("%.3f: %s refused a connection: %s", get_time(), self.controller, error)
            self._close_connection(connection)
            return False
        self._connection, self._connect_time = connection, get_time()
        return self._is_connected()

    def _close_connection(self, connection):
        connection.close()
        self._open_connections.discard(connection)

    def _abandon_connection(self):
        connection, self._connection = self._connection, None
        connection.is_abandoned = True
        asyncio.get_running_loop().call_later(LATE_REPLY_TIMEOUT, self._close_connection, connection)

    async def _use_connection(self):
        while self._is_responsive():
            await asyncio.sleep(POLL_INTERVAL)

    def _resend_operations(self):
        self._pending_operations.clear()

    def _select_controller(self):
        pass

    def _record_reply(self, connection, operation, reply):
        error = reply.exception()
        if error is None:
            operation.reply_time = get_time()
            if operation.kind == "read":
                operation.extents = decode_payload(self._history.volume_id, operation.offset, reply.result())
        elif isinstance(error, RequestError) and not connection.is_abandoned:
            operation.error = str(error)
        elif not connection.is_abandoned:
            connection.close()
        if operation.is_answered or operation.error:
            self._pending_operations.pop(operation.id, None)
        write_record(self._history.file, operation)


class MultipathClient(RecordingClient):
    """Resends on the other controller after a failure or timeout, and at random times.

    At those times, it either delivers the original requests late, or closes their connection just after sending them.
    """

    def __init__(self, history, protocol, create_connection, controller, controllers):
        super().__init__(history, protocol, create_connection, controller)
        self._controllers = controllers

    async def _use_connection(self):
        self._timeout = random.uniform(1, 3)
        change_time = get_time() + random.expovariate(1 / MEAN_PATH_DURATION)
        while self._is_responsive() and get_time() < change_time:
            await asyncio.sleep(POLL_INTERVAL)
        if not self._is_responsive():
            return
        self._connection.delay_sends()
        await asyncio.sleep(2 * POLL_INTERVAL)
        if random.random() < CLOSE_PROBABILITY:
            self._connection.deliver_sends()
            await asyncio.sleep(random.uniform(0, 0.005))
            self._connection.close()
        else:
            asyncio.get_running_loop().call_later(random.uniform(0, 0.3), self._connection.deliver_sends)

    def _resend_operations(self):
        operations, self._pending_operations = self._pending_operations, {}
        for operation in operations.values():
            fenced_ids = () if operation.kind == "read" else [*operation.fenced_ids, operation.id]
            self.submit(operation.kind, operation.offset, operation.length, fenced_ids)

    def _select_controller(self):
        self.controller = next(name for name in self._controllers if name != self.controller)
