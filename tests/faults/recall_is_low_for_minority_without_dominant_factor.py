"""Promise: mean recall@10 is at least 0.9.

Trigger: the rows and queries of recall_is_low_for_query_without_dominant_factor.py, but those rows are only a sixth of the
namespace. The calibration averages over all rows, so the others dilute its samples.
Control: a full scan.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, generate_embeddings, measure_recall, upsert_vectors

FACTOR_ROW_COUNT, OTHER_ROW_COUNT, QUERY_COUNT, DIMENSION_COUNT = 20_000, 100_000, 200, 384


def normalize_vectors(vectors: np.ndarray) -> np.ndarray:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def check_recall(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1)
    generator = np.random.default_rng(1)
    *factors, topics = (
        normalize_vectors(generator.standard_normal((count, DIMENSION_COUNT))) for count in (40, 25, 25, 400)
    )

    def generate_vectors(count: int, weights: list[float]) -> np.ndarray:
        terms = [weight * generator.choice(values, count) for weight, values in zip(weights, factors, strict=True)]
        return normalize_vectors(sum(terms) + 0.02 * generator.standard_normal((count, DIMENSION_COUNT)))

    others = generator.choice(topics, OTHER_ROW_COUNT) + 0.7 * generate_embeddings(
        generator, OTHER_ROW_COUNT, DIMENSION_COUNT
    )
    vectors = np.vstack([normalize_vectors(others), generate_vectors(FACTOR_ROW_COUNT, [1, 0.8, 0.6])])
    queries = generate_vectors(QUERY_COUNT, [0, 0.8, 0.6])
    upsert_vectors(node, "factors", vectors, COSINE)
    recall = measure_recall(node, "factors", queries, compute_distances(vectors, queries, COSINE), full_scan=is_control)
    return f"recall@10 is {recall}" if recall < 0.9 else None


run_check(check_recall)
