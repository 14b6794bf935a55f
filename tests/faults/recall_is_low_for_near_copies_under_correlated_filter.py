"""Promise: mean recall@10 is at least 0.9.

Trigger: each vector has 20 near copies, the queries are isotropic, and the filter keeps the tenth of the rows with the
lowest projection on a random direction. Without a second filterable attribute, recall is 0.997.
Control: the same queries with `full_scan`.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, generate_embeddings, measure_recall, upsert_vectors

ROW_COUNT, COPY_COUNT, QUERY_COUNT, DIMENSION_COUNT = 50_000, 20, 300, 768
MATCH_COUNT = ROW_COUNT // 10


def check_recall_of_near_copies(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--memory-cache-size=512MiB"])
    recalls = []
    for seed in (1, 2, 3):
        generator, namespace = np.random.default_rng(seed), f"seed-{seed}"
        originals = generate_embeddings(generator, ROW_COUNT // COPY_COUNT, DIMENSION_COUNT)
        originals /= np.linalg.norm(originals, axis=1, keepdims=True)
        noise = 0.008 * generator.standard_normal((ROW_COUNT, DIMENSION_COUNT), np.float32)
        vectors = np.repeat(originals, COPY_COUNT, axis=0) + noise
        ranks = np.argsort(np.argsort(vectors @ generator.standard_normal(DIMENSION_COUNT, np.float32)))
        tags = generator.integers(0, 1000, ROW_COUNT)
        upsert_vectors(node, namespace, vectors, COSINE, tag=tags.tolist(), rank=ranks.tolist())
        queries = generator.standard_normal((QUERY_COUNT, DIMENSION_COUNT), np.float32)
        distances = compute_distances(vectors, queries, COSINE)
        distances[:, ranks >= MATCH_COUNT] = np.inf
        row_filter = ["rank", "Lt", MATCH_COUNT]
        recalls.append(measure_recall(node, namespace, queries, distances, filters=row_filter, full_scan=is_control))
    print(f"recall@10 of each seed: {recalls}")
    return f"expected recall@10 of at least 0.9, got {min(recalls):.3f}" if min(recalls) < 0.9 else None


run_check(check_recall_of_near_copies)
