"""Models the GETs of a cold vector query under several read-planner parameters.

Usage: model.py CORPUS_DIRECTORY (holds vectors.npy and queries.npy)
"""

import sys
from pathlib import Path

import numpy as np

CLUSTER_SIZE = 100
PROBED_FRACTION = 0.15
CODE_BYTES = 104
PAGE_SIZE = 4096
KIB = 1024


def build_clusters(vectors, rows):
    """Splits `rows` by recursive 2-means, which keeps near clusters adjacent."""
    if len(rows) <= 1.4 * CLUSTER_SIZE:
        return [rows]
    points = vectors[rows]
    projection = (points - points.mean(0)) @ (points[0] - points[-1])
    is_left = np.argsort(np.argsort(projection)) < len(rows) // 2
    for _ in range(8):
        left, right = points[is_left].mean(0), points[~is_left].mean(0)
        assignment = points @ (left - right) > (left @ left - right @ right) / 2
        if not 0 < assignment.sum() < len(rows):
            break
        is_left = assignment
    return build_clusters(vectors, rows[is_left]) + build_clusters(vectors, rows[~is_left])


def plan_reads(ranges, request_cost, max_length):
    """Returns the GET lengths of the least-cost plan."""
    ranges = sorted(
        (start // PAGE_SIZE * PAGE_SIZE, -(-end // PAGE_SIZE) * PAGE_SIZE) for start, end in ranges
    )
    plans = [(0, [])]
    for last, (_, end) in enumerate(ranges):
        spans = [(first, end - ranges[first][0]) for first in range(last + 1)]
        plans.append(
            min(
                (plans[first][0] + length + request_cost, plans[first][1] + [length])
                for first, length in spans
                if length <= max_length or first == last
            )
        )
    return plans[-1][1]


def summarize_round(rounds, request_cost, max_length):
    plans = [plan_reads(ranges, request_cost, max_length) for ranges in rounds]
    request_count = np.mean([len(plan) for plan in plans])
    megabytes = np.mean([sum(plan) for plan in plans]) / 1e6
    transfer_ms = np.percentile([max(plan) for plan in plans], 99) / 90e3
    return f"{request_count:.1f} / {megabytes:.1f} / {transfer_ms:.0f}"


def main():
    directory = Path(sys.argv[1])
    vectors, queries = (
        np.load(directory / name).astype(np.float32) for name in ("vectors.npy", "queries.npy")
    )
    clusters = build_clusters(vectors, np.arange(len(vectors)))
    centroids = np.stack([vectors[rows].mean(0) for rows in clusters])
    centroids /= np.linalg.norm(centroids, axis=1, keepdims=True)
    offsets = np.cumsum([0] + [len(rows) for rows in clusters]) * CODE_BYTES
    probes = np.argsort(-queries @ centroids.T)[:, : int(PROBED_FRACTION * len(clusters))]
    nearest = np.argsort(-queries @ vectors[np.concatenate(clusters)].T)
    uniform = np.random.default_rng(0).integers(0, len(vectors), (len(queries), 30))

    def list_rows(ordinals, row_bytes):
        return [
            [(row * row_bytes, (row + 1) * row_bytes) for row in rows] for rows in ordinals.tolist()
        ]

    workloads = {
        "codes": [
            [(int(offsets[index]), int(offsets[index + 1])) for index in probe] for probe in probes
        ],
        "30 rows of 2 KB": list_rows(nearest[:, :30], 2000),
        "30 rows of 3.5 KB": list_rows(nearest[:, :30], 3500),
        "150 rows of 2 KB": list_rows(nearest[:100, :150], 2000),
        "30 uniform rows": list_rows(uniform, 2000),
    }
    print("| Request cost | Longest GET |", " | ".join(workloads), "|")
    parameters = [(cost * KIB, 1_350_000) for cost in (0, 64, 256, 512, 1024)]
    for request_cost, max_length in parameters + [(1024 * KIB, 10**9), (3072 * KIB, 4_050_000)]:
        cells = [summarize_round(rounds, request_cost, max_length) for rounds in workloads.values()]
        print(f"| {request_cost // KIB} KiB | {max_length / 1e6} MB |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
