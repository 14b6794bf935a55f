#!/usr/bin/env python3
"""Promise: mean recall@10 is at least 0.9.

Trigger: a column whose directory is outside the root. Each row has a part in 128 of 768 dimensions, and a rare
topic of ten rows with one of five weights. A query is a new row of a rare topic with the fourth weight, or has
that topic with a weight of 0.7. The principal axes omit about as much of it as of the rows.
Control: the same rows and queries with `--max-format-version=4`.
Options: --NAME=VALUE for each element of DEFAULTS. A run takes 2 to 4 minutes, 3 GB of memory and 2.5 GB of disk.
"""

import sys
import time

import numpy as np

from harness import Cluster, run_check, wait_until
from vector_support import COSINE, encode_vectors, measure_recall

DEFAULTS = {"seed": 1, "rows": 440_000, "common": 0.87, "rare": 0.45}
OPTIONS = DEFAULTS | {name[2:]: float(value) for name, _, value in (item.partition("=") for item in sys.argv) if value}
DIMENSION_COUNT, SUBSPACE_RANK = 768, 128
RARE_WEIGHTS = OPTIONS["rare"] * np.array([0.6, 0.8, 1.0, 1.2, 1.5], np.float32)
QUERY_WEIGHTS = [float(RARE_WEIGHTS[3]), 0.7]
RARE_TOPIC_ROW_COUNT, QUERY_COUNT, BATCH_ROW_COUNT = 10, 200, 20_000


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def check_recall_with_short_codes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    options = ["--threads=4", "--memory-cache-size=1GiB", "--disk-cache-size=0", "--garbage-grace-period=5s"]
    (node,) = cluster.start_nodes(1, [*options, *(["--max-format-version=4"] if is_control else [])])
    generator, row_count = np.random.default_rng(int(OPTIONS["seed"])), int(OPTIONS["rows"])
    basis = np.linalg.qr(generator.standard_normal((DIMENSION_COUNT, SUBSPACE_RANK)))[0].T.astype(np.float32)
    deviations = (np.arange(SUBSPACE_RANK) + 5.0) ** -0.25

    def generate_subspace_vectors(count: int) -> np.ndarray:
        return normalize_rows(generator.standard_normal((count, SUBSPACE_RANK)) * deviations) @ basis

    rare_topics = normalize_rows(generator.standard_normal((row_count // RARE_TOPIC_ROW_COUNT, DIMENSION_COUNT)))
    queries = np.resize(QUERY_WEIGHTS, (QUERY_COUNT, 1)) * rare_topics[3::5][:QUERY_COUNT]
    queries = normalize_rows(queries + OPTIONS["common"] * generate_subspace_vectors(QUERY_COUNT))
    rare_topics *= np.resize(RARE_WEIGHTS, (len(rare_topics), 1))
    distances = np.empty((QUERY_COUNT, row_count), np.float32)
    rare_indexes = generator.permutation(row_count) // RARE_TOPIC_ROW_COUNT
    for ids in np.array_split(np.arange(row_count), row_count // BATCH_ROW_COUNT):
        vectors = OPTIONS["common"] * generate_subspace_vectors(len(ids)) + rare_topics[rare_indexes[ids]]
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

    assert wait_until(lambda: max(list_segment_rows()) >= 0.9 * row_count, 400), list_segment_rows()
    recalls = [measure_recall(node, "a", queries[start::2], distances[start::2]) for start in range(2)]
    full_scan_recall = measure_recall(node, "a", queries, distances, full_scan=True)
    print(
        f"recall@10 is {recalls[0]:.3f} for new rows, {recalls[1]:.3f} at weight 0.7, {full_scan_recall:.3f} with full_scan"
    )
    recall = min(recalls)
    return f"expected recall@10 of at least 0.9, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_with_short_codes)
