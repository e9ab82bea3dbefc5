"""Drives `vdarray bench --interactive`: one prefill, any number of phases, and one verification."""

import json
import signal
import subprocess
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]
# Values of `vdarray bench` options by name. True stands for a flag, and None omits the option.
BenchOptions = dict[str, Any]
# Called at the start of a phase. Its result is called with the report, which it may extend.
PhaseObserver = Callable[[], Callable[[Json], None]]


def format_options(options: BenchOptions) -> list[str]:
    given = {name: value for name, value in options.items() if value is not None}
    return [f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()]


class BenchSession:
    """Progress and errors go to stderr. Any method raises SystemExit if the process has failed."""

    def __init__(self, command: list[str], options: BenchOptions) -> None:
        """Starts the prefill."""
        arguments = [*command, "--interactive", *format_options(options)]
        self._process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.pid = self._process.pid
        self.load_seconds = 0.0
        self.observe_phase: PhaseObserver = lambda: lambda _report: None
        self._queued_phase_count = 0

    def start_phase(self, options: BenchOptions) -> None:
        print(*format_options(options), file=self._process.stdin, flush=True)
        self._queued_phase_count += 1
        if self._queued_phase_count == 1:
            self._complete_report = self.observe_phase()

    def wait_for_report(self) -> Json:
        """Returns the report of the next stage: the prefill, or the phase that was started last."""
        assert self._process.stdout
        line = self._process.stdout.readline()
        if not line:
            raise SystemExit(f"vdarray bench exited with {self._process.wait()}")
        report = dict(json.loads(line))
        if self._queued_phase_count > 0:
            self._queued_phase_count -= 1
            self.load_seconds += report["duration_seconds"]
            self._complete_report(report)
            if self._queued_phase_count > 0:
                self._complete_report = self.observe_phase()
        return report

    def end_phase(self) -> Json:
        """Ends the running phase within a second, and returns its report."""
        self._process.send_signal(signal.SIGINT)
        return self.wait_for_report()

    def run_phase(self, options: BenchOptions) -> Json:
        self.start_phase(options)
        return self.wait_for_report()

    def verify_data(self) -> int:
        """Ends the session, and returns the number of verified bytes."""
        assert self._process.stdin
        self._process.stdin.close()
        verified_bytes = int(self.wait_for_report()["verified_bytes"])
        self._process.wait()
        return verified_bytes

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
