#!/usr/bin/env python3
"""Promise: mean recall@10 is at least 0.9 (B8).

Trigger: the rows of recall_is_low_for_strong_topic_of_many_rows.py, but four rows of each topic have more of it than
the others. Their distance hides that the other neighbors belong to a group that no estimate orders.
Control: those four rows have the same weight as the others.
Options: --NAME=VALUE for each element of DEFAULTS. A run takes about 20 s.
"""

import sys
import time

import numpy as np

from harness import Cluster, run_check, wait_until
from vector_support import COSINE, encode_vectors, measure_recall

DEFAULTS = {"seed": 2, "rows": 100_000, "dimensions": 384, "rank": 64, "near_rows": 4, "near_weight": 0.6}
OPTIONS = DEFAULTS | {name[2:]: float(value) for name, _, value in (item.partition("=") for item in sys.argv) if value}
DIMENSION_COUNT, SUBSPACE_RANK = int(OPTIONS["dimensions"]), int(OPTIONS["rank"])
GROUP_SIZES, GROUP_WEIGHT, NOISE_WEIGHT, QUERY_COUNT, BATCH_ROW_COUNT = (20, 30, 45, 60), 0.35, 0.15, 50, 20_000


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def check_recall_behind_nearer_rows(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    options = ["--threads=4", "--memory-cache-size=1GiB", "--disk-cache-size=0", "--garbage-grace-period=5s"]
    (node,) = cluster.start_nodes(1, options)
    generator, row_count = np.random.default_rng(int(OPTIONS["seed"])), int(OPTIONS["rows"])
    basis = np.linalg.qr(generator.standard_normal((DIMENSION_COUNT, SUBSPACE_RANK)))[0].T.astype(np.float32)
    deviations = (np.arange(SUBSPACE_RANK) + 5.0) ** -0.25

    def generate_outer_vectors(count: int) -> np.ndarray:
        vectors = generator.standard_normal((count, DIMENSION_COUNT), dtype=np.float32)
        return normalize_rows(vectors - vectors @ basis.T @ basis)

    queries = generate_outer_vectors(len(GROUP_SIZES) * QUERY_COUNT)
    near_weight = GROUP_WEIGHT if is_control else OPTIONS["near_weight"]
    # The last offset is zero, for the rows without a topic.
    offsets = np.vstack([queries * GROUP_WEIGHT, queries * near_weight, np.zeros(DIMENSION_COUNT)]).astype(np.float32)
    counts = np.append(np.repeat(GROUP_SIZES, QUERY_COUNT), [int(OPTIONS["near_rows"])] * len(queries))
    offset_indexes = generator.permutation(np.repeat(np.arange(len(offsets)), [*counts, row_count - counts.sum()]))
    distances = np.empty((len(queries), row_count), np.float32)
    for ids in np.array_split(np.arange(row_count), row_count // BATCH_ROW_COUNT):
        vectors = normalize_rows(generator.standard_normal((len(ids), SUBSPACE_RANK)) * deviations) @ basis
        vectors += NOISE_WEIGHT * generate_outer_vectors(len(ids)) + offsets[offset_indexes[ids]]
        vectors = vectors.astype(np.float16).astype(np.float32)
        distances[:, ids] = 1 - queries @ normalize_rows(vectors).T
        write = {
            "upsert_columns": {"id": ids.tolist(), "vector": encode_vectors(vectors)},
            "schema": {"vector": {"type": f"[{DIMENSION_COUNT}]f16", "ann": True}},
            "distance_metric": COSINE,
            "disable_backpressure": True,
        }
        while (response := node.send_write("a", write))[0] in (429, 503):
            time.sleep(1)
        assert response[0] == 200, response

    def list_segment_rows() -> list[int]:
        time.sleep(1)
        return [segment["row_count"] for segment in node.send_request("GET", "/admin/namespaces/a/inspect")[1]["segments"]]

    def count_merged_rows() -> int:
        return sum(count for count in list_segment_rows() if count > 62_500)

    assert wait_until(lambda: count_merged_rows() >= 0.9 * row_count, 400), list_segment_rows()
    recalls = []
    for index, size in enumerate(GROUP_SIZES):
        part = slice(index * QUERY_COUNT, (index + 1) * QUERY_COUNT)
        recalls.append(measure_recall(node, "a", queries[part], distances[part]))
        print(f"groups of {size} rows: recall@10 is {recalls[-1]:.3f}", flush=True)
    return f"expected recall@10 of at least 0.9, got {min(recalls):.3f}" if min(recalls) < 0.9 else None


run_check(check_recall_behind_nearer_rows)
