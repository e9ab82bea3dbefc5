"""The reference workload, and the command line that the benchmark scripts share."""

import argparse
import contextlib
import json
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from local_array import BenchOptions, Json, LocalArray, create_array

GIB = 2**30
REFERENCE_RATE = 250_000
REFERENCE_MEMORY = 80 * GIB


def read_available_memory() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) * 1024


@dataclass
class Environment:
    """The parsed options of add_environment_options."""

    rate: str
    duration: int
    settings: list[str]
    profile: str
    protocol: str
    scale: float
    parent_directory: Path
    base_port: int | None

    def create_array(self, *settings: str) -> contextlib.AbstractContextManager[LocalArray]:
        if self.profile == "saltmarsh" and (available := read_available_memory()) < REFERENCE_MEMORY:
            print(f"warning: only {available // GIB} GiB of memory is available", file=sys.stderr)
        arguments = [f"--profile={self.profile}", *(f"--set={setting}" for setting in [*settings, *self.settings])]
        if self.base_port is not None:
            arguments.append(f"--base-port={self.base_port}")
        return create_array(self.parent_directory, arguments)

    def make_options(self, overrides: BenchOptions | None = None) -> BenchOptions:
        """Returns the reference workload with overrides. A queue depth replaces the rate."""
        options: BenchOptions = {
            "volumes": 400,
            "prefix": "vol",
            "volume-size": "300GB",
            "working-set": 8 * GIB,
            "skew": 0.8,
            "size": 4096,
            "protocol": self.protocol,
            "rate": None if overrides and "queue-depth" in overrides else self.rate,
            "duration": f"{self.duration}s",
            **(overrides or {}),
        }
        for name in ("rate", "working-set"):
            if options[name] is not None:
                values = (max(1, round(float(value) * self.scale)) for value in str(options[name]).split(","))
                options[name] = ",".join(map(str, values))
        return options


Scenario = Callable[[Environment], Json]


def add_environment_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rate", default=str(REFERENCE_RATE), help="offered requests per second")
    parser.add_argument("--duration", type=int, default=60, help="seconds of each phase")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--profile", default="saltmarsh")
    parser.add_argument("--protocol", choices=["nbd", "nvme"], default="nbd")
    parser.add_argument("--scale", type=float, default=1, help="factor for rates and working sets, to try a script")
    parser.add_argument("--parent-directory", type=Path, default=Path("/dev/shm"), help="where the array is created")
    parser.add_argument("--base-port", type=int)


def make_environment(arguments: argparse.Namespace) -> Environment:
    return Environment(**{name: getattr(arguments, name) for name in Environment.__annotations__})


def get_phase_figures(phase: Json) -> Json:
    """Returns the headline figures of one phase of a report. The names are stable."""
    writes, reads = phase["write_latency_us"], phase["read_latency_us"]
    figures = {
        "offered_rate": phase["offered_rate"],
        "queue_depth": phase["queue_depth"],
        "achieved_rate": phase["achieved_rate"],
        "unsent_count": phase["unsent_count"],
        **{f"{name}_us": writes[name] for name in ("p50", "p99", "p999", "max") if writes["count"]},
        **{f"read_{name}_us": reads[name] for name in ("p50", "p99") if reads["count"]},
        "worst_second_p99_us": phase["worst_second_p99_us"],
        "worst_volume_p99_us": phase["worst_volume"]["p99_us"],
        "send_delay_p99_us": phase["send_delay_us"]["p99"],
        "longest_stall_ms": round(phase["longest_stall_seconds"] * 1000),
        "unflushed_bytes_per_second": phase["unflushed_bytes_per_second"],
        **phase["server"],
    }
    return {name: value for name, value in figures.items() if value is not None}


def format_figures(figures: Json) -> str:
    return " ".join(f"{name}={value}" for name, value in figures.items())


def run_scenarios(description: str, scenarios: dict[str, Scenario]) -> None:
    """Runs the scenarios that the command line names, each run on a new array, and saves every report."""
    listing = "\n".join(f"  {name:26}{scenario.__doc__}" for name, scenario in scenarios.items())
    parser = argparse.ArgumentParser(
        description=description, epilog=f"scenarios:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="+", choices=[*scenarios, "all"], metavar="SCENARIO", help="a name, or all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmarks"))
    add_environment_options(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for run_number in range(1, arguments.runs + 1):
        for name in scenarios if "all" in arguments.names else arguments.names:
            report = scenarios[name](make_environment(arguments))
            (arguments.output_directory / f"{name}-{run_number}.json").write_text(json.dumps(report))
            for figures in [*map(get_phase_figures, report.get("phases", [])), report.get("figures")]:
                if figures:
                    print(f"{name} run {run_number}: {format_figures(figures)}", flush=True)
