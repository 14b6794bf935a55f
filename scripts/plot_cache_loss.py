#!/usr/bin/env python3
"""Plot latency, storage requests and 503 responses over time from `cache-loss` reports.

    scripts/plot_cache_loss.py --output cache-loss.png brief=a.json throttled=b.json

Each LABEL=REPORT is one column; a `scenario` report shows its first loss. Needs matplotlib.
"""

import argparse
import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import ScalarFormatter

LATENCY_SERIES = [
    ("first_queries", "p99_ms", "first queries, p99", "tab:red"),
    ("queries", "p99_ms", "all queries, p99", "tab:blue"),
    ("queries", "p50_ms", "all queries, p50", "tab:gray"),
]


@dataclass(frozen=True)
class Run:
    label: str
    results: dict[str, Any]


def load_run(argument: str) -> Run:
    label, separator, path = argument.rpartition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected LABEL=REPORT, got {argument!r}")
    results = json.loads(Path(path).read_text())["results"]
    losses = (phase for phase in results.get("phases", []) if phase["drop_caches"])
    return Run(label, next(losses, results))


def list_midpoints(intervals: list[dict[str, Any]]) -> list[float]:
    return [interval["second"] + 0.5 for interval in intervals]


def plot_latency(axes: Axes, intervals: list[dict[str, Any]]) -> None:
    """Draw each percentile. One that is a failed request is infinite, and leaves a gap."""
    for group, percentile, label, color in LATENCY_SERIES:
        values = [interval[group][percentile] or math.nan for interval in intervals]
        axes.plot(list_midpoints(intervals), values, ".-", label=label, color=color)
    failing = [interval for interval in intervals if interval["queries"]["failure_count"] > 0]
    axes.plot(
        list_midpoints(failing),
        [0.96] * len(failing),
        "kx",
        label="failed queries",
        transform=axes.get_xaxis_transform(),
    )
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter(ScalarFormatter())


def plot_usage(axes: Axes, intervals: list[dict[str, Any]], counter: str, color: str) -> None:
    counts = [(interval["store_usage"] or {}).get(counter, 0) for interval in intervals]
    axes.bar(list_midpoints(intervals), counts, width=0.9, color=color)


def format_title(run: Run) -> str:
    p99_ms = run.results["first_queries"]["p99_ms"]
    latency = "infinite" if p99_ms is None else f"{p99_ms:.0f} ms"
    usages = [
        interval["store_usage"]
        for interval in run.results["time_series"]
        if interval["second"] >= 0
    ]
    cost_dollars = sum(usage["cost_dollars"] for usage in usages if usage)
    return f"{run.label}\nfirst query p99 {latency}, cost ${cost_dollars:.4f}"


def plot_runs(runs: list[Run], output_path: Path) -> None:
    figure, grid = plt.subplots(
        3,
        len(runs),
        sharex=True,
        sharey="row",
        squeeze=False,
        figsize=(1 + 4 * len(runs), 7),
        height_ratios=[2, 1, 1],
        layout="constrained",
    )
    for run, (latency_axes, read_axes, throttle_axes) in zip(runs, grid.T, strict=True):
        intervals = run.results["time_series"]
        plot_latency(latency_axes, intervals)
        plot_usage(read_axes, intervals, "read_count", "tab:blue")
        plot_usage(throttle_axes, intervals, "throttled_count", "tab:orange")
        latency_axes.set_title(format_title(run), fontsize=10)
        throttle_axes.set_xlabel("seconds after the loss")
    for axes in grid.flat:
        axes.axvline(0, color="black", linewidth=0.5)
        axes.grid(alpha=0.3)
    labels = ["latency, ms", "storage reads/s", "503 responses/s"]
    for axes, label in zip(grid[:, 0], labels, strict=True):
        axes.set_ylabel(label)
    figure.legend(*grid[0, 0].get_legend_handles_labels(), loc="outside lower center", ncols=4)
    figure.savefig(output_path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("runs", metavar="LABEL=REPORT", nargs="+", type=load_run)
    parser.add_argument("--output", type=Path, required=True, help="the image file")
    arguments = parser.parse_args()
    plot_runs(arguments.runs, arguments.output)


if __name__ == "__main__":
    main()
