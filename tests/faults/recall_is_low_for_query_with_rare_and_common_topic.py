"""Promises B8 and E2: mean recall@10 is at least 0.9.

Trigger: each query mixes a rare topic with a common one. Ten rows of other clusters have the rare topic, and are nearest.
Cause: the search skipped clusters once the common topic had supplied ten rows above a cosine of 0.45.
Control: the queries have only the rare topic.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, generate_embeddings, measure_recall, upsert_vectors

ROW_COUNT, TOPIC_COUNT, QUERY_COUNT, DIMENSION_COUNT = 50_000, 300, 100, 768


def normalize_vectors(vectors: np.ndarray) -> np.ndarray:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1)[:, None], dtype=np.float32)


def check_recall_of_mixed_queries(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    generator = np.random.default_rng(1)
    topics = generate_embeddings(generator, TOPIC_COUNT, DIMENSION_COUNT)
    rare_topics = normalize_vectors(generator.standard_normal((QUERY_COUNT, DIMENSION_COUNT)))
    noise = 0.4 * generate_embeddings(generator, ROW_COUNT, DIMENSION_COUNT)
    vectors = normalize_vectors(topics[generator.integers(TOPIC_COUNT, size=ROW_COUNT)] + noise)
    vectors[: 10 * QUERY_COUNT] += np.repeat(rare_topics, 10, axis=0)
    vectors = normalize_vectors(vectors)[generator.permutation(ROW_COUNT)]
    upsert_vectors(node, "a", vectors, COSINE)
    queries = normalize_vectors(rare_topics if is_control else topics[:QUERY_COUNT] + 1.6 * rare_topics)
    recall = measure_recall(node, "a", queries, compute_distances(vectors, queries, COSINE))
    print(f"recall@10 is {recall:.3f}")
    return f"expected recall@10 of at least 0.9, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_of_mixed_queries)
