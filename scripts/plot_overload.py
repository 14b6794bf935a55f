#!/usr/bin/env python3
"""Plot goodput against offered load, and over time, from `overload` reports.

    scripts/plot_overload.py --output overload.png old.json new.json

Each report is labelled with its file name. Needs matplotlib.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes


def list_relative_rates(loads: list[dict[str, Any]], field: str, capacity: float) -> list[float]:
    return [load[field] / capacity for load in loads]


def plot_goodput(axes: Axes, label: str, results: dict[str, Any]) -> None:
    loads, capacity = [results["baseline"], *results["overloads"]], results["capacity"]
    offered = list_relative_rates(loads, "offered_rate", capacity)
    goodput = list_relative_rates(loads, "goodput", capacity)
    axes.plot(offered, goodput, "o-", label=f"{label}: capacity {capacity:.0f} queries/s")
    for load, *point in zip(loads[1:], offered[1:], goodput[1:], strict=True):
        seconds = load["recovery_seconds"]
        text = "no recovery" if seconds is None else f"recovery in {seconds} s"
        axes.annotate(
            text, (point[0], point[1]), (0, 6), textcoords="offset points", ha="center", size=8
        )


def plot_time_series(axes: Axes, label: str, results: dict[str, Any]) -> None:
    seconds = [second for load in results["overloads"] for second in load["time_series"]]
    for field, name in (("offered_rate", "offered"), ("goodput", "goodput")):
        axes.stairs(list_relative_rates(seconds, field, results["capacity"]), label=name)
    axes.set(title=label, xlabel="seconds", ylabel="queries / capacity")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, required=True, help="the image file")
    arguments = parser.parse_args()
    row_count = 1 + len(arguments.reports)
    figure, rows = plt.subplots(row_count, figsize=(8, 3 * row_count), layout="constrained")
    for path, axes in zip(arguments.reports, rows[1:], strict=True):
        results = json.loads(path.read_text())["results"]
        plot_goodput(rows[0], path.stem, results)
        plot_time_series(axes, path.stem, results)
    rows[0].margins(0.1)
    rows[0].set(xlabel="offered queries / capacity", ylabel="goodput / capacity", ylim=(0, None))
    for axes in rows:
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
