#!/usr/bin/env python3
"""Merge the reports of the shards of one `steady`, `cache-loss` or `scenario` run.

    scripts/merge_reports.py shard-*.json > merged.json

Percentiles are recomputed from the summed histograms, and so are up to 2% too high. Figures that
every shard reads from the whole cluster come from the first report.
"""

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

BUCKET_FACTOR = 1.02
PERCENTILES = {"p50_ms": 50, "p90_ms": 90, "p99_ms": 99, "max_ms": 100}
SUMMED_RESULTS = {"query_rate", "query_rate_per_core"}
HEADLINE_SOURCES = {"steady": "warm_queries", "cache-loss": "first_queries"}


def compute_percentile(histogram: Counter[int], count: int, percent: int) -> float | None:
    """Return the nearest-rank percentile, or None if it is a failed request."""
    remaining_count = math.ceil(count * percent / 100)
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return round(BUCKET_FACTOR**bucket, 2)
    return None


def compute_mean(pairs: list[tuple[float | None, int]]) -> float | None:
    """Return the mean of (value, weight) pairs."""
    weighted = [(value, weight) for value, weight in pairs if value is not None and weight > 0]
    total_weight = sum(weight for _, weight in weighted)
    return sum(value * weight for value, weight in weighted) / total_weight if weighted else None


def merge_latencies(shards: list[dict[str, Any]]) -> dict[str, Any]:
    histogram: Counter[int] = Counter()
    for shard in shards:
        histogram.update({int(bucket): count for bucket, count in shard["histogram"].items()})
    merged = {key: sum(shard[key] for shard in shards) for key in shards[0] if "count" in key}
    for key, percent in PERCENTILES.items():
        merged[key] = compute_percentile(histogram, merged["count"], percent)
    if "recall" in shards[0]:
        merged["recall"] = compute_mean([(s["recall"], s["sample_count"]) for s in shards])
        costs = [(s["reported_cost"], s["count"] - s["failure_count"]) for s in shards]
        merged["reported_cost"] = {
            key: compute_mean([(cost[key], weight) for cost, weight in costs])
            for key in ("mean_round_trips", "mean_requests", "mean_megabytes")
        }
    return merged


def merge_errors(shards: list[list[tuple[str, int]]]) -> list[tuple[str, int]]:
    errors: Counter[str] = Counter()
    for shard in shards:
        errors.update(dict(shard))
    return errors.most_common(10)


def compute_headline(workload: str, results: dict[str, Any]) -> float | None:
    if workload == "scenario":
        values = [phase["live_node_queries"] for phase in results["phases"]]
    else:
        values = [results[HEADLINE_SOURCES[workload]]]
    percentiles = [value["p99_ms"] for value in values if value["count"] > 0]
    return None if None in percentiles else max(percentiles, default=None)


def merge_values(shards: list[Any]) -> Any:
    """Merge every latency summary inside `shards`, and keep the first shard's other values."""
    shards = [shard for shard in shards if shard is not None] or [None]
    match shards[0]:
        case {"histogram": _}:
            return merge_latencies(shards)
        case dict():
            keys = dict.fromkeys(key for shard in shards for key in shard)
            columns = {key: [shard[key] for shard in shards if key in shard] for key in keys}
            return {
                key: merge_errors(values) if key == "errors" else merge_values(values)
                for key, values in columns.items()
            }
        case list():
            return [merge_values(list(items)) for items in zip(*shards, strict=True)]
        case value:
            return value


def merge_reports(reports: list[dict[str, Any]]) -> dict[str, Any]:
    first = reports[0]
    results = merge_values([report["results"] for report in reports])
    for key in SUMMED_RESULTS & results.keys():
        results[key] = sum(report["results"][key] or 0 for report in reports)
    if results.get("storage_reads_per_query") is not None:
        read_count = results["store_usage"]["read_count"]
        results["storage_reads_per_query"] = read_count / results["all_queries"]["count"]
    check = {key: type(value)() for key, value in first["check"].items()}
    for report in reports:
        check = {key: value + report["check"][key] for key, value in check.items()}
    workload = first["arguments"]["workload"]
    return {
        "workload": workload,
        "traffic": first["arguments"]["traffic"],
        "node_count": first["node_count"],
        "shard_count": len(reports),
        "profile": first["profile"],
        "headline": first["headline"] | {"value": compute_headline(workload, results)},
        "check": check,
        "errors": merge_errors([report["errors"] for report in reports]),
        "results": results,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("reports", type=Path, nargs="+")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().reports]
    print(json.dumps(merge_reports(reports)))


if __name__ == "__main__":
    main()
