#!/usr/bin/env python3
"""Print where the time went in one phase of a `scenario` run on many machines, as Markdown.

    scripts/report_time.py merged.json --phase 0 --start 2027-01-10T04:30:40Z \\
        --nodes node-*.jsonl --stores store-*.jsonl

The report is from `merge_reports.py`, and the samples are from `sample_machine.py`. The limit of a
query is 80 ms for each round, at most three, plus its own bytes at `--link` MB/s.
"""

import argparse
import json
import math
from collections import Counter
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from statistics import mean, median
from typing import Any

Sample = dict[str, float]

ROUND_TRIP_MS = 80
ROUND_COUNT_MAX = 3
RATE_WINDOW_SECONDS = 5
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
QUERY_COUNTS = ["cold_query_count", "warm_query_count", "hot_query_count"]


def print_table(title: str, columns: dict[str, Sample]) -> None:
    print(f"\n| {title} | {' | '.join(columns)} |\n|---|{'--:|' * len(columns)}")
    for name in next(iter(columns.values())):
        print(f"| {name} | {' | '.join(f'{c[name]:,.1f}' for c in columns.values())} |")


def compute_query_means(buckets: dict[str, Sample], low: float, high: float) -> Sample:
    """Return the means of the queries between two quantiles of the latency."""
    total_count = sum(sums["count"] for sums in buckets.values())
    start, end, rank = low * total_count, high * total_count, 0.0
    means: Sample = {}
    for _, sums in sorted(buckets.items(), key=lambda item: int(item[0])):
        overlap = max(min(end, rank + sums["count"]) - max(start, rank), 0)
        for name in sorted(sums.keys() - {"count"}):
            means[name] = means.get(name, 0) + sums[name] / sums["count"] * overlap / (end - start)
        rank += sums["count"]
    return means


def print_queries(phase: dict[str, Any], link_rate: float) -> None:
    columns = {}
    for group in ["first", "later"]:
        for label, low, high in [("middle 10%", 0.45, 0.55), ("slowest 1%", 0.99, 1)]:
            means = compute_query_means(phase[f"{group}_queries"]["time_by_latency"], low, high)
            limit = ROUND_TRIP_MS * min(means["round_trips"], ROUND_COUNT_MAX)
            limit += means["megabytes"] / link_rate * 1e3
            columns[f"{group}, {label}"] = means | {"limit_ms": limit}
    print_table("Queries", columns)


def compute_usage(samples: list[Sample]) -> Sample:
    """Return the shares and rates between the first and the last of `samples`."""
    change = Counter({name: value - samples[0][name] for name, value in samples[-1].items()})
    seconds, tick_count = change["time"], sum(change[f"{state}_ticks"] for state in CPU_STATES)
    idle_ticks, stolen_ticks = change["idle_ticks"] + change["iowait_ticks"], change["steal_ticks"]
    return {
        "CPU busy, %": 100 * (tick_count - idle_ticks - stolen_ticks) / tick_count,
        "CPU of the node process, % (with stolen time)": 1e4
        * change["node_cpu_seconds"]
        / tick_count,
        "CPU stolen by the host, %": 100 * stolen_ticks / tick_count,
        "CPU idle, %": 100 * idle_ticks / tick_count,
        "Disk busy, %": change["disk_busy_ms"] / 10 / seconds,
        "Sent, MB/s": change["tx_bytes"] / 1e6 / seconds,
        "Received, MB/s": change["rx_bytes"] / 1e6 / seconds,
        "Foreground storage, MB/s": change["foreground_bytes"] / 1e6 / seconds,
        "Bulk storage, MB/s": change["bulk_bytes"] / 1e6 / seconds,
        "Queries/s": sum(change[name] for name in QUERY_COUNTS) / seconds,
        "Mean cold query, ms": 1e3
        * change["cold_query_seconds"]
        / max(change["cold_query_count"], 1),
    }


def compute_mean_usage(machines: Iterable[list[Sample]]) -> Sample:
    usages = [compute_usage(samples) for samples in machines]
    return {name: mean(usage[name] for usage in usages) for name in usages[0]}


def is_quarter_warm(samples: list[Sample], index: int) -> bool:
    earlier = samples[max(index - RATE_WINDOW_SECONDS, 0)]
    cold_count, *warm_counts = (samples[index][name] - earlier[name] for name in QUERY_COUNTS)
    return index >= RATE_WINDOW_SECONDS and 3 * sum(warm_counts) > cold_count


def has_loaded_gigabyte(samples: list[Sample], index: int) -> bool:
    return samples[index]["bulk_bytes"] - samples[0]["bulk_bytes"] >= 1e9


def find_finish_time(samples: list[Sample], is_done: Callable[[list[Sample], int], bool]) -> float:
    indexes = (index for index in range(len(samples)) if is_done(samples, index))
    return next((samples[index]["time"] - samples[0]["time"] for index in indexes), math.inf)


def print_machines(nodes: list[list[Sample]], stores: list[list[Sample]]) -> None:
    rank_90, phases = math.ceil(0.9 * len(nodes)), {}
    conditions = {"1 GB loaded": has_loaded_gigabyte, "25% of queries warm": is_quarter_warm}
    for label, is_done in conditions.items():
        times = sorted(find_finish_time(samples, is_done) for samples in nodes)
        phases[label] = {"half": median(times), "90%": times[rank_90 - 1], "last": times[-1]}
    print_table("Seconds until a share of the nodes had", phases)
    by_latency = sorted(nodes, key=lambda samples: compute_usage(samples)["Mean cold query, ms"])
    by_load_time = sorted(nodes, key=lambda s: find_finish_time(s, has_loaded_gigabyte))
    groups = {
        "fastest 90% of nodes": by_latency[:rank_90],
        "slowest 10%": by_latency[rank_90 - 1 :],
        "last 10% to load": by_load_time[rank_90 - 1 :],
        "stores": stores,
        "busiest store": [max(stores, key=lambda samples: compute_usage(samples)["Sent, MB/s"])],
    }
    print_table("Machines", {label: compute_mean_usage(group) for label, group in groups.items()})


def read_samples(paths: list[Path], start: float, end: float, field: str) -> list[list[Sample]]:
    """Return each machine's samples with `field` between two times, if it has several."""
    machines = ([json.loads(line) for line in path.read_text().splitlines()] for path in paths)
    selected = (
        [s for s in samples if start <= s["time"] <= end and field in s] for samples in machines
    )
    return [samples for samples in selected if len(samples) > 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--phase", type=int, default=0, help="its index in the report")
    parser.add_argument("--start", type=datetime.fromisoformat, required=True, help="of the phase")
    parser.add_argument("--link", type=float, default=200, help="MB/s of a node")
    parser.add_argument("--nodes", type=Path, nargs="+", required=True)
    parser.add_argument("--stores", type=Path, nargs="+", required=True)
    arguments = parser.parse_args()
    phase = json.loads(arguments.report.read_text())["results"]["phases"][arguments.phase]
    start = arguments.start.timestamp()
    end = start + phase["seconds"]
    print_queries(phase, arguments.link)
    print_machines(
        read_samples(arguments.nodes, start, end, "bulk_bytes"),
        read_samples(arguments.stores, start, end, "time"),
    )


if __name__ == "__main__":
    main()
