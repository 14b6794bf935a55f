"""Promise: mean recall@10 is at least 0.9.

Trigger: 97% of the rows are near one vector, as with an anisotropic embedding model, and 3% are spread widely.
Each query is the difference of two rows, so it is nearly orthogonal to that vector.
Control: the same queries with `full_scan`.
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

ROW_COUNT, SPREAD_ROW_COUNT, QUERY_COUNT, DIMENSION_COUNT = 50_000, 1500, 200, 384


def check_recall_of_differences(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    recalls = []
    for seed in (1, 2, 3):
        generator = np.random.default_rng(seed)
        similar_vectors = generate_similar_embeddings(generator, ROW_COUNT - SPREAD_ROW_COUNT, DIMENSION_COUNT)
        vectors = np.concatenate([similar_vectors, generate_embeddings(generator, SPREAD_ROW_COUNT, DIMENSION_COUNT)])
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
        first_rows, second_rows = generator.choice(ROW_COUNT, (2, QUERY_COUNT), replace=False)
        queries, namespace = vectors[first_rows] - vectors[second_rows], f"seed-{seed}"
        upsert_vectors(node, namespace, vectors, COSINE)
        recalls.append(
            measure_recall(node, namespace, queries, compute_distances(vectors, queries, COSINE), full_scan=is_control)
        )
    print(f"recall@10 of each seed: {recalls}")
    return f"expected recall@10 of at least 0.9, got {min(recalls):.3f}" if min(recalls) < 0.9 else None


run_check(check_recall_of_differences)
