"""The printed results: one line per measurement, with a name, the values of COLUMNS, and then NAME=VALUE pairs."""

import collections
from dataclasses import dataclass, field
from statistics import mean

from bench_session import Json
from cpu_usage import remove_index

COLUMNS = "offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen".split()
HEADER = " ".join(["scenario", *COLUMNS])
MISSING_VALUE = "-"
MIN_BUSY_SHARE = 0.02
MIN_STALL_SHARE = 0.0001


@dataclass
class Result:
    name: str
    phase: Json | None = None  # The report of a phase of `vdarray bench`.
    figures: Json = field(default_factory=dict)  # Values are numbers, or lists that are printed with commas.


def get_latency(phase: Json) -> Json:
    """Returns the latency of the writes, or of the reads if there were no writes."""
    return dict(phase["write_latency_us" if phase["write_latency_us"]["count"] else "read_latency_us"])


def compute_p99_ratios(phase: Json, undisturbed: Json) -> Json:
    keys = {"ratio": "write_latency_us", "read_ratio": "read_latency_us"}
    return {
        name: round(phase[key]["p99"] / undisturbed[key]["p99"], 2)
        for name, key in keys.items()
        if phase[key]["count"] > 0 and undisturbed[key]["count"] > 0
    }


def scale_value(value: float | None, factor: float, digit_count: int | None = None) -> float | None:
    return None if value is None else round(value * factor, digit_count)


def get_column_values(phase: Json) -> list[object]:
    latency, server = get_latency(phase), phase["server"]
    return [
        phase["offered_rate"] or f"qd{phase['queue_depth']}",
        phase["achieved_rate"],
        *(latency[name] for name in ("p50", "p99", "p999", "max")),
        phase["worst_second_p99_us"],
        phase["worst_volume"]["p99_us"],
        phase["send_delay_us"]["p99"] if phase["offered_rate"] else None,
        scale_value(server["cpu_us_per_request"], 1),
        scale_value(server["write_amplification"], 1, 2),
        scale_value(server["overwrite_share"], 100),
        scale_value(phase["unflushed_bytes_per_second"], 1e-6),
        scale_value(server["stolen_cpus"], 1, 2),
    ]


def get_exceptional_figures(phase: Json) -> Json:
    """Returns the figures that most phases lack."""
    figures = {"unsent": phase["unsent_count"]} if phase["unsent_count"] else {}
    if phase["write_latency_us"]["count"] and phase["read_latency_us"]["count"]:
        figures |= {f"read_{name}": phase["read_latency_us"][name] for name in ("p50", "p99")}
    return figures | ({"profile": phase["profile"]} if phase.get("profile") else {})


def get_thread_figures(phase: Json) -> Json:
    """Returns the CPUs that each thread role used, as USER+SYSTEM."""
    roles = sorted(phase.get("thread_cpus", {}).items())
    return {role: f"{cpus['user']:.2f}+{cpus['system']:.2f}" for role, cpus in roles if sum(cpus.values()) >= 0.02}


def group_shares_by_role(shares: dict[str, float], min_share: float) -> dict[str, list[float]]:
    """Returns percentages. `shares` is by ROLE/NODE/THREAD."""
    roles = collections.defaultdict(list)
    for thread, share in shares.items():
        if share >= min_share:
            roles[remove_index(thread.rpartition("/")[2])].append(100 * share)
    return roles


def get_bottleneck_figures(phase: Json) -> Json:
    """Returns the load of each thread role, and the time that writes spent in each stage."""
    busy = group_shares_by_role(phase["busy_shares"], MIN_BUSY_SHARE)
    stalled = group_shares_by_role(phase["stall_shares"], MIN_STALL_SHARE)
    figures = {
        "busy": [f"{role}:{len(shares)}x{mean(shares):.0f}/{max(shares):.0f}" for role, shares in busy.items()],
        "stalled": [f"{role}:{max(shares):.2f}" for role, shares in stalled.items()],
    }
    for name, key in (("stages", "all"), ("tail", "slowest_percent")):
        figures[name] = [f"{stage}:{value}" for stage, value in (phase["write_stages_us"][key] or {}).items() if value]
    return {name: values for name, values in figures.items() if values}


def get_timeline_figures(phase: Json) -> Json:
    def convert_to_ms(microseconds: int) -> float:
        return round(microseconds / 1000, 1 if microseconds < 10_000 else None)

    seconds = phase["timeline"][: int(phase["duration_seconds"])]
    return {
        "p99_ms": [convert_to_ms(second["p99_us"]) for second in seconds],
        "max_ms": [convert_to_ms(second["max_us"]) for second in seconds],
        "replies_k": [round(second["reply_count"] / 1000) for second in seconds],
    }


def format_value(value: object) -> str:
    if isinstance(value, list):
        return ",".join(map(format_value, value))
    return MISSING_VALUE if value is None else str(value)


def format_result(result: Result, has_timeline: bool = False, has_threads: bool = False) -> str:
    values, figures = [], result.figures
    if result.phase:
        values, figures = get_column_values(result.phase), get_exceptional_figures(result.phase) | figures
        figures |= get_bottleneck_figures(result.phase)
        if has_threads:
            figures |= get_thread_figures(result.phase)
        if has_timeline:
            figures |= get_timeline_figures(result.phase)
    pairs = [f"{name}={format_value(value)}" for name, value in figures.items()]
    return " ".join([result.name, *map(format_value, values), *pairs])


def parse_results(text: str) -> list[dict[str, str]]:
    """Returns the columns and figures of each line that has columns, with its name under "scenario"."""
    results = []
    for line in text.splitlines():
        values = [word for word in line.split() if "=" not in word]
        if len(values) == len(HEADER.split()) and values[2].isdigit():
            figures = dict(word.split("=", 1) for word in line.split() if "=" in word)
            results.append(dict(zip(HEADER.split(), values)) | figures)
    return results
