"""What a scenario is given, and what it returns."""

import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from bench_session import BenchOptions, Json
from results import Result
from testbed import Testbed


@dataclass
class Request:
    """One SCENARIO[:SECONDS][@RATE] of the command line."""

    name: str
    duration: int
    rate: int
    testbed: Testbed

    def make_options(self, overrides: BenchOptions | None = None) -> BenchOptions:
        """Returns the options of a phase. A queue depth replaces the rate, and the testbed's scale multiplies it."""
        options: BenchOptions = {"rate": self.rate, "duration": f"{self.duration}s", **(overrides or {})}
        rate = max(1, round(options["rate"] * self.testbed.scale))
        return options | {"rate": None if "queue-depth" in options else rate}


@dataclass
class Scenario:
    description: str
    measure: Callable[[Request], Iterator[Result]]


class EventLog:
    """The faults and milestones during one phase."""

    def __init__(self) -> None:
        self._events: list[tuple[str, float]] = []

    def record_event(self, name: str) -> float:
        """Returns the Unix time of the event."""
        print(name, file=sys.stderr)
        self._events.append((name, time.time()))
        return self._events[-1][1]

    def get_figures(self, phase: Json) -> Json:
        return {"events": [f"{name}@{unix_time - phase['start_unix_time']:.1f}" for name, unix_time in self._events]}
