"""The part of a client connection that does not depend on the protocol."""

import asyncio

HANDSHAKE_STEP_TIMEOUT = 2


class RequestError(Exception):
    """The server answered with an error status that does not ask for a retry on another path."""


class Connection:
    """Matches replies to requests over the TCP streams of one path. The failure of one stream closes all.

    A subclass provides `async open()` and `submit(kind, offset, length, data)`. The latter returns a future for the
    data of the reply, which fails with ConnectionError or RequestError.
    """

    def __init__(self):
        self.is_closed = False
        self.is_abandoned = False  # The client has moved to another path, and only listens for late replies.
        self._writers = []
        self._tasks = []
        self._replies = {}
        self._last_tag = 0
        self._delayed_sends = None
        self._handshake_timeout = None

    async def connect(self):
        """Runs open(). Raises TimeoutError once the server has completed no request for HANDSHAKE_STEP_TIMEOUT."""
        try:
            async with asyncio.timeout(HANDSHAKE_STEP_TIMEOUT) as self._handshake_timeout:
                await self.open()
        finally:
            self._handshake_timeout = None

    def delay_sends(self):
        """Holds all further output until deliver_sends, as a congested network would."""
        self._delayed_sends = []

    def deliver_sends(self):
        sends, self._delayed_sends = self._delayed_sends or [], None
        for writer, data in sends:
            self._send(writer, data)

    def close(self):
        self.is_closed = True
        for writer in self._writers:
            writer.transport.abort()
        for task in self._tasks:
            task.cancel()
        for tag in list(self._replies):
            self._complete_request(tag, error=ConnectionError("the connection is closed"))

    async def _open_stream(self, address):
        reader, writer = await asyncio.open_connection(*address, limit=1 << 20)
        self._writers.append(writer)
        return reader, writer

    def _start_task(self, coroutine):
        """Runs coroutine until the connection closes, and closes the connection when coroutine ends."""
        def finish_task(task):
            self.close()
            if not task.cancelled() and not isinstance(task.exception(), (OSError, EOFError)):
                task.result()

        self._tasks.append(asyncio.create_task(coroutine))
        self._tasks[-1].add_done_callback(finish_task)

    def _send(self, writer, data):
        if self._delayed_sends is not None:
            self._delayed_sends.append((writer, data))
        elif not writer.is_closing():
            writer.write(data)

    def _add_request(self):
        """Returns an unused 16-bit tag, and the future for its reply."""
        if self.is_closed:
            raise ConnectionError("the connection is closed")
        self._last_tag = (self._last_tag + 1) % 0xFFFF
        while self._last_tag in self._replies:
            self._last_tag = (self._last_tag + 1) % 0xFFFF
        reply = self._replies[self._last_tag] = asyncio.get_running_loop().create_future()
        return self._last_tag, reply

    def _complete_request(self, tag, result=None, error=None):
        reply = self._replies.pop(tag)
        if self._handshake_timeout and not self._handshake_timeout.expired():
            self._handshake_timeout.reschedule(asyncio.get_running_loop().time() + HANDSHAKE_STEP_TIMEOUT)
        if reply.cancelled():
            return
        if error:
            reply.set_exception(error)
        else:
            reply.set_result(result)
