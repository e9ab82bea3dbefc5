#!/usr/bin/python3
"""Draws reports of `vdarray bench --json` or of the scenario scripts. Needs Debian's python3-matplotlib."""

import argparse
import json
from pathlib import Path
from typing import Any

from local_array import Json
from matplotlib import rcParams  # type: ignore
from matplotlib.figure import Figure  # type: ignore

TARGET_P99_MS = 1


def configure_latency_axis(axes: Any) -> None:
    axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(yscale="log", ylabel="latency, ms")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper right", bbox_to_anchor=(1, 1.14), ncols=3, frameon=False)


def draw_curve(reports: dict[str, Json]) -> Any:
    """Draws one line per report and percentile."""
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for index, report in enumerate(reports.values()):
        rates = [phase["offered_rate"] / 1000 for phase in report["phases"]]
        for key, label, color in (("p50", "p50", "C2"), ("p99", "p99", "C0"), ("p999", "p99.9", "C1")):
            latencies = [phase["write_latency_us"][key] / 1000 for phase in report["phases"]]
            axes.plot(rates, latencies, marker=".", color=color, label=None if index else label)
    axes.set(xlabel="offered rate, thousands of writes/s", xlim=0)
    configure_latency_axis(axes)
    return figure


def draw_timelines(reports: dict[str, Json]) -> Any:
    """Draws the last phase of each report in a row of its own."""
    figure = Figure(figsize=(11, 3 * len(reports)), layout="constrained")
    rows = figure.subplots(len(reports), 2, squeeze=False, width_ratios=(2, 1))
    for (name, report), (latency_axes, rate_axes) in zip(reports.items(), rows):
        phase = report["phases"][-1]
        timeline = phase["timeline"]
        for key, label in (("p99_us", "p99"), ("max_us", "maximum")):
            latency_axes.stairs([second[key] / 1000 for second in timeline], baseline=None, label=label)
        rate_axes.stairs([second["reply_count"] / 1000 for second in timeline], baseline=None)
        rate_axes.set(xlabel="seconds", ylabel="thousands of replies/s", ylim=0)
        latency_axes.set_title(name, loc="left")
        latency_axes.set_xlabel("seconds")
        for index, event in enumerate(report.get("events", [])):
            offset = event["unix_time"] - phase["start_unix_time"]
            latency_axes.axvline(offset, color="black", linewidth=0.5)
            position = (offset, 0.93 - 0.08 * index)
            latency_axes.annotate(" " + event["description"], position, xycoords=("data", "axes fraction"), size=8)
        configure_latency_axis(latency_axes)
    return figure


def main() -> None:
    plots = {"curve": draw_curve, "timeline": draw_timelines}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=plots)
    parser.add_argument("reports", nargs="+", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    arguments = parser.parse_args()
    rcParams["svg.fonttype"] = "none"
    reports = {path.stem: json.loads(path.read_text()) for path in arguments.reports}
    plots[arguments.kind](reports).savefig(arguments.output)


if __name__ == "__main__":
    main()
