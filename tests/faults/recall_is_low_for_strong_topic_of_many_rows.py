#!/usr/bin/env python3
"""Promise: mean recall@10 is at least 0.9 (B8).

Trigger: rows lie in 128 of 768 dimensions, plus noise of norm 0.15 in the others, where some also have a strong topic
of 30 to 250 rows. A query is such a topic. Control: the query also has a part in the 128 dimensions, as a row has.
Options: --NAME=VALUE for each element of DEFAULTS. A run takes about a minute.
"""

import sys
import time

import numpy as np

from harness import Cluster, run_check, wait_until
from vector_support import COSINE, encode_vectors, measure_recall

DEFAULTS = {"seed": 2, "rows": 140_000, "noise": 0.15, "noisy_share": 0.05}
OPTIONS = DEFAULTS | {name[2:]: float(value) for name, _, value in (item.partition("=") for item in sys.argv) if value}
DIMENSION_COUNT, SUBSPACE_RANK, QUERY_COUNT, BATCH_ROW_COUNT = 768, 128, 30, 20_000
# The rows of a topic, its weight in those rows, and the weight of the subspace in its query.
FAMILIES = [(size, 0.35, 0.8 if "--control" in sys.argv else 0.0) for size in (30, 60, 120, 250)]


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def check_recall_of_strong_topics(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    options = ["--threads=4", "--memory-cache-size=1GiB", "--disk-cache-size=0", "--garbage-grace-period=5s"]
    (node,) = cluster.start_nodes(1, options)
    generator, row_count = np.random.default_rng(int(OPTIONS["seed"])), int(OPTIONS["rows"])
    basis = np.linalg.qr(generator.standard_normal((DIMENSION_COUNT, SUBSPACE_RANK)))[0].T.astype(np.float32)
    deviations = (np.arange(SUBSPACE_RANK) + 5.0) ** -0.25

    def generate_inner_vectors(count: int) -> np.ndarray:
        return normalize_rows(generator.standard_normal((count, SUBSPACE_RANK)) * deviations) @ basis

    def generate_outer_vectors(count: int) -> np.ndarray:
        vectors = generator.standard_normal((count, DIMENSION_COUNT), dtype=np.float32)
        return normalize_rows(vectors - vectors @ basis.T @ basis)

    topic_sizes, topic_weights, inner_weights = np.repeat(FAMILIES, QUERY_COUNT, axis=0).T
    topics = generate_outer_vectors(len(topic_sizes))
    queries = normalize_rows(topics + inner_weights[:, None] * generate_inner_vectors(len(topics)))
    # The last offset is zero, for the rows without a topic.
    offsets = np.vstack([topics * topic_weights[:, None], np.zeros(DIMENSION_COUNT)]).astype(np.float32)
    offset_counts = np.append(topic_sizes, row_count - topic_sizes.sum()).astype(int)
    offset_indexes = generator.permutation(np.repeat(np.arange(len(offsets)), offset_counts))
    distances = np.empty((len(queries), row_count), np.float32)
    for ids in np.array_split(np.arange(row_count), row_count // BATCH_ROW_COUNT):
        is_noisy = (generator.random(len(ids)) < OPTIONS["noisy_share"]) & (offset_indexes[ids] == len(topics))
        noise_weights = np.where(is_noisy, generator.uniform(0.25, 0.7, len(ids)), OPTIONS["noise"])
        vectors = generate_inner_vectors(len(ids)) + noise_weights[:, None] * generate_outer_vectors(len(ids))
        vectors = (vectors + offsets[offset_indexes[ids]]).astype(np.float16).astype(np.float32)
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
    recalls = []
    for index, family in enumerate(FAMILIES):
        part = slice(index * QUERY_COUNT, (index + 1) * QUERY_COUNT)
        recalls.append(measure_recall(node, "a", queries[part], distances[part]))
        print(f"(topic rows, topic weight, subspace weight) = {family}: recall@10 is {recalls[-1]:.3f}", flush=True)
    return f"expected recall@10 of at least 0.9, got {min(recalls):.3f}" if min(recalls) < 0.9 else None


run_check(check_recall_of_strong_topics)
