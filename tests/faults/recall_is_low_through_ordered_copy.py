"""Promise: mean recall@10 is at least 0.9, also under filters.

Trigger: `["language", "Eq", "csv"]` selects a tenth of the rows, which resemble each other, through an ordered copy.
Cause: vector_search/copy_scan.rs estimates the centroid's distance from its one-bit code. That error is common
to a cluster's rows and exceeds their own, but the candidate bounds and vector_search/rerank.rs treat it as
independent for each row, so whole clusters of neighbors are dropped.
Control: the same matches, selected by id, which reads the clusters and their stored centroids.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import (
    COSINE,
    compute_distances,
    generate_embeddings,
    generate_similar_embeddings,
    measure_recall,
    upsert_vectors,
)

SOURCE_ROW_COUNT, MATCH_COUNT, QUERY_COUNT, DIMENSION_COUNT = 50_000, 6000, 400, 384


def check_recall_through_ordered_copy(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    generator = np.random.default_rng(1)
    queries = generate_embeddings(generator, QUERY_COUNT, DIMENSION_COUNT)
    source_vectors = generate_embeddings(generator, SOURCE_ROW_COUNT, DIMENSION_COUNT)
    vectors = np.concatenate([source_vectors, generate_similar_embeddings(generator, MATCH_COUNT, DIMENSION_COUNT)])
    upsert_vectors(node, "a", vectors, COSINE, language=["rust"] * SOURCE_ROW_COUNT + ["csv"] * MATCH_COUNT)
    distances = compute_distances(vectors, queries, COSINE)
    distances[:, :SOURCE_ROW_COUNT] = np.inf
    filters = ["id", "Gte", SOURCE_ROW_COUNT] if is_control else ["language", "Eq", "csv"]
    recall = measure_recall(node, "a", queries, distances, filters=filters)
    print(f"recall@10 is {recall:.3f}")
    return f"expected recall@10 of at least 0.9 under {filters}, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_through_ordered_copy)
