"""What a scenario is given, and what it returns."""

import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from bench_session import BenchOptions, BenchSession, Json
from local_array import LocalArray
from results import Result
from testbed import Setup, Testbed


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
        options |= self.testbed.options.load
        rate = max(1, round(options["rate"] * self.testbed.scale))
        return options | {"rate": None if "queue-depth" in options else rate}

    def run_undisturbed_phase(self, overrides: BenchOptions, setup: Setup = Setup()) -> Json:
        _, session = self.testbed.acquire_array(setup)
        phase = self.testbed.baselines[self._make_load_key(overrides)] = session.run_phase(self.make_options(overrides))
        return phase

    def acquire_warm_array(self, overrides: BenchOptions, setup: Setup) -> tuple[LocalArray, BenchSession]:
        """Lets the distribution of garbage converge, which write amplification depends on. Earlier phases count."""
        array, session = self.testbed.acquire_array(setup)
        seconds = (
            self.duration if self.testbed.options.warm_up_seconds is None else self.testbed.options.warm_up_seconds
        )
        if (missing_seconds := round(seconds - session.load_seconds)) > 0:
            session.run_phase(self.make_options(overrides) | {"duration": f"{missing_seconds}s"})
        return array, session

    def find_undisturbed_phase(self, overrides: BenchOptions) -> Json | None:
        """Returns the latest result of run_undisturbed_phase on the shared array for the same load."""
        return self.testbed.baselines.get(self._make_load_key(overrides))

    def _make_load_key(self, overrides: BenchOptions) -> str:
        return str(self.make_options(overrides | {"duration": None}))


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
