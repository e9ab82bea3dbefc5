"""A handshake times out on a silent server, and not on one that has many steps."""

import asyncio

import connection
import pytest


class SimulatedClockLoop(asyncio.SelectorEventLoop):
    current_time = 0

    def time(self):
        return self.current_time


class SteppedConnection(connection.Connection):
    def __init__(self, step_durations):
        super().__init__()
        self.step_durations = step_durations

    async def open(self):
        for duration in self.step_durations:
            tag, reply = self._add_request()
            asyncio.get_running_loop().current_time += duration
            for _ in range(3):  # Lets an expired timeout cancel this task.
                await asyncio.sleep(0)
            self._complete_request(tag)
            await reply


def run_handshake(step_durations):
    with asyncio.Runner(loop_factory=SimulatedClockLoop) as runner:
        runner.run(SteppedConnection(step_durations).connect())


def test_timeout_applies_to_each_step():
    run_handshake([1.9] * 18)
    with pytest.raises(TimeoutError):
        run_handshake([0.1, 0.1, 2.1])
