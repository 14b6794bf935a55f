"""Promise: mean recall@10 is at least 0.9.

Trigger: each row and query is a rotated sum of 8 of 512 features with Zipf frequencies, so it has no zero element.
With --noise, the sums are not rotated, and each element has noise of up to 0.002.
The search scores about a tenth of the codes, and misses neighbors in the other clusters.
Control: the same queries with `full_scan`.
"""

import sys

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, measure_recall, upsert_vectors

ROW_COUNT, QUERY_COUNT, DIMENSION_COUNT, FEATURES_PER_ROW = 50_000, 200, 512, 8


def generate_mixtures(generator: np.random.Generator, count: int) -> np.ndarray:
    vectors, shape = np.zeros((count, DIMENSION_COUNT), np.float32), (count, FEATURES_PER_ROW)
    vectors[np.arange(count)[:, None], generator.zipf(1.2, shape) % DIMENSION_COUNT] = generator.uniform(0.1, 1, shape)
    if "--noise" in sys.argv:
        return vectors + generator.uniform(0, 0.002, vectors.shape).astype(np.float32)
    rotation = np.linalg.qr(generator.standard_normal((DIMENSION_COUNT, DIMENSION_COUNT)))[0]
    return vectors @ rotation.astype(np.float32)


def check_recall_of_mixtures(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    queries, vectors = np.split(generate_mixtures(np.random.default_rng(1), QUERY_COUNT + ROW_COUNT), [QUERY_COUNT])
    upsert_vectors(node, "a", vectors, COSINE)
    recall = measure_recall(node, "a", queries, compute_distances(vectors, queries, COSINE), full_scan=is_control)
    print(f"recall@10 is {recall:.3f}")
    return f"expected recall@10 of at least 0.9, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_of_mixtures)
