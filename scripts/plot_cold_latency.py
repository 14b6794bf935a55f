#!/usr/bin/env python3
"""Plot cold latency against the namespace's size, from the CSV file of compare_peers.py.

    scripts/plot_cold_latency.py docs/results/cold-latency.csv --output docs/cold-latency.svg

Each marker is a median, and its bar ends at the slowest query. Needs matplotlib.
"""

import argparse
import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import EngFormatter, NullLocator

QUERY_KINDS = ["vector", "keyword", "hybrid"]
LATENCY_TICKS = [100, 200, 500, 1000, 2000, 5000]


def plot_engine(axes: Axes, engine: str, records: list[dict[str, str]]) -> None:
    points = sorted(
        (int(record["rows"]), int(record["p50_ms"]), int(record["max_ms"]))
        for record in records
        if record["engine"] == engine
    )
    row_counts, medians, _ = zip(*points, strict=True)
    bars = [[0] * len(points), [maximum - median for _, median, maximum in points]]
    axes.errorbar(row_counts, medians, bars, fmt="o-", markersize=4, capsize=2, label=engine)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data_file", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    with arguments.data_file.open() as file:
        records = list(csv.DictReader(file))

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "coldtier", "font.size": 9})
    figure, panels = plt.subplots(1, 3, figsize=(9, 3.2), sharey=True, layout="constrained")
    for axes, kind in zip(panels, QUERY_KINDS, strict=True):
        selected = [record for record in records if record["query"] == kind]
        for engine in dict.fromkeys(record["engine"] for record in selected):
            plot_engine(axes, engine, selected)
        axes.set(title=f"Cold {kind} query", xlabel="Rows", xscale="log", yscale="log")
        axes.xaxis.set(major_formatter=EngFormatter(sep=""), minor_locator=NullLocator())
        axes.yaxis.set_minor_locator(NullLocator())
        axes.grid(alpha=0.3)
    panels[0].set_yticks(LATENCY_TICKS, [f"{tick:,}" for tick in LATENCY_TICKS])
    panels[0].set_ylabel("Median and maximum, ms")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=4)
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
