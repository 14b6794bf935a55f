#!/usr/bin/env python3
"""Merge the reports of the shards of one `steady`, `cache-loss` or `scenario` run.

    scripts/merge_reports.py shard-*.json > merged.json

Prints a table on standard error. Percentiles are those of all shards' requests together, rounded up
to 0.1 ms, or to 1 ms above 100 ms. Figures of the whole cluster come from the first report that has
them. A phase is merged from the shards that reported it, and lists the others as `missing_shards`.
"""

import argparse
import json
import sys
from collections import Counter
from itertools import chain, zip_longest
from pathlib import Path
from typing import Any

Report = dict[str, Any]

HISTOGRAM_UNITS_PER_MS = 10
PER_MILLE_RANKS = {"p50_ms": 500, "p90_ms": 900, "p99_ms": 990, "p999_ms": 999, "max_ms": 1000}
SUMMED_RESULTS = {"query_rate", "query_rate_per_core"}
SLOWEST_QUERY_COUNT = 40
CACHE_LOSS_GROUPS = ["first_queries", "later_queries"]
HEADLINE_GROUPS = {
    "warm query p99": ["warm_queries"],
    "worse p99 of first and later queries": CACHE_LOSS_GROUPS,
    "query p99 in the worst phase": ["live_node_queries"],
}
PRINTED_FIELDS = [
    "per_query",
    "node_usage",
    "missing_shards",
    "unresponsive_stores",
    "unresponsive_nodes",
    "setup_error",
]


def compute_percentile(histogram: Counter[int], count: int, per_mille: int) -> float | None:
    """Return the nearest-rank percentile, or None if it is a failed request."""
    cumulative_count = 0
    for latency in sorted(histogram):
        cumulative_count += histogram[latency]
        if cumulative_count * 1000 >= count * per_mille:
            return latency / HISTOGRAM_UNITS_PER_MS
    return None


def compute_mean(pairs: list[tuple[float | None, int]]) -> float | None:
    """Return the mean of (value, weight) pairs."""
    weighted = [(value, weight) for value, weight in pairs if value is not None and weight > 0]
    total_weight = sum(weight for _, weight in weighted)
    return sum(value * weight for value, weight in weighted) / total_weight if weighted else None


def merge_latencies(shards: list[Report]) -> Report:
    histogram: Counter[int] = Counter()
    for shard in shards:
        histogram.update({int(latency): count for latency, count in shard["histogram"].items()})
    merged = {key: sum(shard[key] for shard in shards) for key in shards[0] if "count" in key}
    for key, per_mille in PER_MILLE_RANKS.items():
        merged[key] = compute_percentile(histogram, merged["count"], per_mille)
    if "recall" in shards[0]:
        merged["recall"] = compute_mean([(s["recall"], s["sample_count"]) for s in shards])
        costs = [(s["reported_cost"], s["count"] - s["failure_count"]) for s in shards]
        merged["reported_cost"] = {
            key: compute_mean([(cost[key], weight) for cost, weight in costs])
            for key in ("mean_round_trips", "mean_requests", "mean_megabytes")
        }
    return merged


def merge_values(key: str, shards: list[Any]) -> Any:
    """Merge the shards' values of the field `key`. Of a scalar, keep the first that is not null."""
    shards = [shard for shard in shards if shard is not None] or [None]
    match key, shards[0]:
        case "errors" | "live_node_errors", _:
            return sum((Counter(dict(shard)) for shard in shards), Counter()).most_common(10)
        case "slowest", _:
            queries = sorted(chain(*shards), key=lambda query: -query["latency_ms"])
            return queries[:SLOWEST_QUERY_COUNT]
        case "time_by_latency", _:
            buckets: dict[str, Counter[str]] = {}
            for bound, sums in chain(*(shard.items() for shard in shards)):
                buckets.setdefault(bound, Counter()).update(sums)
            return buckets
        case "check", dict(first):
            return {name: sum((s[name] for s in shards[1:]), first[name]) for name in first}
        case _, dict(first):
            names = [name for name in dict.fromkeys(chain(*shards)) if name != "histogram"]
            merged = {name: merge_values(name, [s.get(name) for s in shards]) for name in names}
            return merged | (merge_latencies(shards) if "histogram" in first else {})
        case "phases" | "time_series" | "warm_queries_by_second" | "writes_by_second", _:
            return [merge_values("", list(items)) for items in zip_longest(*shards)]
        case _:
            return shards[0]


def list_windows(results: Report) -> list[Report]:
    return list(results.get("phases", [results]))


def compute_query_cost(window: Report) -> Report:
    store, count = window["store_usage"], window["queries"]["count"]
    return {
        "node_cpu_ms": round(window["node_usage"]["cpu_seconds"] * 1e3 / count, 3),
        "store_requests": round((store["read_count"] + store["write_count"]) / count, 3),
        "store_megabytes": round((store["read_bytes"] + store["written_bytes"]) / 1e6 / count, 3),
    }


def compute_headline(name: str, results: Report) -> float | None:
    groups = [
        window[group]
        for window in list_windows(results)
        for group in (CACHE_LOSS_GROUPS if window.get("drop_caches") else HEADLINE_GROUPS[name])
    ]
    percentiles = [group["p99_ms"] for group in groups if group["count"] > 0]
    return None if None in percentiles else max(percentiles, default=None)


def merge_reports(reports: list[Report]) -> Report:
    first = reports[0]
    shards = [report["arguments"]["common"]["corpus"]["shard"] for report in reports]
    window_counts = {
        shard["index"]: len(list_windows(report["results"]))
        for shard, report in zip(shards, reports, strict=True)
    }
    if len(window_counts) < len(reports):
        sys.exit("two reports have the same --shard index")
    merged = {
        key: merge_values(key, [report[key] for report in reports])
        for key in ("node_count", "profile", "check", "errors", "results")
    }
    results, shard_indexes = merged["results"], range(shards[0]["count"])
    for position, window in enumerate(list_windows(results)):
        window["missing_shards"] = [i for i in shard_indexes if window_counts.get(i, 0) <= position]
        if window.get("node_usage") and window["store_usage"] and window["queries"]["count"]:
            window["per_query"] = compute_query_cost(window)
        if "setup_seconds" in window and window["setup_seconds"] is None:
            window["setup_error"] = "no report shows that the phase's changes were applied"
    for key in SUMMED_RESULTS & results.keys():
        results[key] = sum(report["results"][key] or 0 for report in reports)
    if results.get("storage_reads_per_query") is not None:
        read_count = results["store_usage"]["read_count"]
        results["storage_reads_per_query"] = read_count / results["all_queries"]["count"]
    headline = first["headline"]
    return {
        "workload": first["arguments"]["workload"],
        "traffic": first["arguments"]["traffic"],
        "shard_count": len(shard_indexes),
        "checked_shard_count": sum(report["check"] is not None for report in reports),
        "headline": headline | {"value": compute_headline(headline["name"], results)},
    } | merged


def format_row(label: str, summary: Report) -> str:
    values = [summary[key] or float("inf") for key in PER_MILLE_RANKS]
    cells = "".join(f"{value:9.1f}" for value in values)
    return f"{label:26}{summary['count']:9}{summary['failure_count']:9}{cells}"


def format_table(report: Report) -> str:
    lines = [" " * 26 + "".join(f"{title:>9}" for title in ["count", "failed", *PER_MILLE_RANKS])]
    for window in list_windows(report["results"]):
        rows = [(window.get("name", "all queries"), window.get("queries") or window["all_queries"])]
        for group in ("first", "later"):
            if summary := window.get(f"{group}_queries"):
                rows.append((f"  {group} queries", summary))
                rows.append(("    in the initial 5 s", summary["initial_5_seconds"]))
        rows += [(f"  {kind}", summary) for kind, summary in window.get("writes", {}).items()]
        rows.append(("  send delay", window["send_delay"]))
        lines += [format_row(label, summary) for label, summary in rows if summary["count"]]
        lines += [f"  {key}: {window[key]}" for key in PRINTED_FIELDS if window.get(key)]
    lines.append(f"check of {report['checked_shard_count']} shards: {report['check']}")
    lines.append("{name}: {value} {unit}".format_map(report["headline"]))
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("reports", type=Path, nargs="+")
    report = merge_reports([json.loads(path.read_text()) for path in parser.parse_args().reports])
    print(json.dumps(report))
    print(format_table(report), file=sys.stderr)


if __name__ == "__main__":
    main()
