"""Promise: mean recall@10 is at least 0.9.

Trigger: each row is the sum of three independent factors, such as a language, a library and a topic, with 40 values each.
A query has only the two weaker ones, so its neighbors are spread over the clusters of the strongest.
Control: the queries also have the strongest factor.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, measure_recall, upsert_vectors

ROW_COUNT, QUERY_COUNT, DIMENSION_COUNT, VALUE_COUNT = 50_000, 100, 384, 40


def check_recall(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1)
    generator = np.random.default_rng(1)
    factors = generator.standard_normal((3, VALUE_COUNT, DIMENSION_COUNT)) / np.sqrt(DIMENSION_COUNT)

    def generate_vectors(count: int, weights: list[float]) -> np.ndarray:
        terms = [
            weight * values[generator.integers(VALUE_COUNT, size=count)]
            for weight, values in zip(weights, factors, strict=True)
        ]
        return (sum(terms) + 0.02 * generator.standard_normal((count, DIMENSION_COUNT))).astype(np.float32)

    vectors = generate_vectors(ROW_COUNT, [1, 0.8, 0.6])
    queries = generate_vectors(QUERY_COUNT, [float(is_control), 0.8, 0.6])
    upsert_vectors(node, "factors", vectors, COSINE)
    recall = measure_recall(node, "factors", queries, compute_distances(vectors, queries, COSINE))
    return f"recall@10 is {recall}" if recall < 0.9 else None


run_check(check_recall)
