#!/usr/bin/python3
"""Draws the output of run.py. Needs Debian's python3-matplotlib."""

import argparse
import itertools
from pathlib import Path
from typing import Any

from matplotlib import rcParams  # type: ignore
from matplotlib.figure import Figure  # type: ignore
from results import parse_results

TARGET_P99_MS = 1
CURVE_SCENARIOS = ("curve", "reference", "highest-rate")


def configure_latency_axis(axes: Any) -> None:
    axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(yscale="log", ylabel="latency, ms")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper right", bbox_to_anchor=(1, 1.14), ncols=3, frameon=False)


def draw_curve(results: list[dict[str, str]]) -> Any:
    """Draws a point per run of CURVE_SCENARIOS and percentile, and a line through the medians of each rate."""
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    runs = [result for result in results if result["scenario"] in CURVE_SCENARIOS]
    for column, color in (("p50", "C2"), ("p99", "C0"), ("p99.9", "C1")):
        points = sorted((int(run["offered"]) / 1000, int(run[column]) / 1000) for run in runs)
        groups = [list(group) for _, group in itertools.groupby(points, key=lambda point: point[0])]
        axes.plot(*zip(*points), ".", color=color)
        axes.plot(*zip(*(group[len(group) // 2] for group in groups)), color=color, label=column)
    axes.set(xlabel="offered rate, thousands of writes/s", xlim=0)
    configure_latency_axis(axes)
    return figure


def draw_log_latency(results: list[dict[str, str]]) -> Any:
    """Draws the results of the log-latency-* scenarios."""
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    runs = [result for result in results if result["scenario"].startswith("log-latency-")]
    for column, color in (("p50", "C2"), ("p99", "C0")):
        points = sorted((int(run["scenario"].rpartition("-")[2]), int(run[column]) / 1000) for run in runs)
        axes.plot(*zip(*points), ".-", color=color, label=column)
    configure_latency_axis(axes)
    axes.set(xlabel="minimum latency of the log device, us", xlim=0, yscale="linear", ylim=0)
    return figure


def parse_series(text: str) -> list[float]:
    return [float(value) for value in text.split(",")]


def draw_timelines(results: list[dict[str, str]]) -> Any:
    """Draws each result of `run.py --timeline` in a row of its own."""
    runs = [result for result in results if "p99_ms" in result]
    figure = Figure(figsize=(11, 3 * len(runs)), layout="constrained")
    rows = figure.subplots(len(runs), 2, squeeze=False, width_ratios=(2, 1))
    for run, (latency_axes, rate_axes) in zip(runs, rows):
        for key, label in (("p99_ms", "p99"), ("max_ms", "maximum")):
            if key in run:
                latency_axes.stairs(parse_series(run[key]), baseline=None, label=label)
        rate_axes.stairs(parse_series(run["replies_k"]), baseline=None)
        rate_axes.set(xlabel="seconds", ylabel="thousands of replies/s", ylim=0)
        latency_axes.set_title(run["scenario"], loc="left")
        latency_axes.set_xlabel("seconds")
        for index, event in enumerate(run["events"].split(",") if "events" in run else []):
            name, offset = event.split("@")
            latency_axes.axvline(float(offset), color="black", linewidth=0.5)
            position = (float(offset), 0.93 - 0.08 * index)
            latency_axes.annotate(" " + name, position, xycoords=("data", "axes fraction"), size=8)
        configure_latency_axis(latency_axes)
    return figure


def main() -> None:
    plots = {"curve": draw_curve, "log-latency": draw_log_latency, "timeline": draw_timelines}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=plots)
    parser.add_argument("inputs", nargs="+", type=Path, help="text files; lines that are not results are ignored")
    parser.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    arguments = parser.parse_args()
    rcParams["svg.fonttype"] = "none"
    results = [result for path in arguments.inputs for result in parse_results(path.read_text())]
    plots[arguments.kind](results).savefig(arguments.output)


if __name__ == "__main__":
    main()
