"""Target: mean recall@10 is at least 0.95, which leaves the promise of 0.9 a margin for other data.

Trigger: each vector has 20 near copies, the queries are isotropic, and the filter keeps a twentieth of the groups.
The calibration's masks keep single rows instead.
Control: the same queries with `full_scan`.
"""

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, generate_embeddings, measure_recall, upsert_vectors

ROW_COUNT, COPY_COUNT, QUERY_COUNT, DIMENSION_COUNT = 50_000, 20, 300, 768
MATCH_COUNT, RECALL_MIN = ROW_COUNT // 20, 0.95


def check_recall(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--memory-cache-size=512MiB"])
    generator = np.random.default_rng(1)
    originals = generate_embeddings(generator, ROW_COUNT // COPY_COUNT, DIMENSION_COUNT)
    originals /= np.linalg.norm(originals, axis=1, keepdims=True)
    noise = 0.008 * generator.standard_normal((ROW_COUNT, DIMENSION_COUNT), np.float32)
    vectors = np.repeat(originals, COPY_COUNT, axis=0) + noise
    ranks = np.argsort(np.argsort(vectors @ generator.standard_normal(DIMENSION_COUNT, np.float32)))
    upsert_vectors(node, "copies", vectors, COSINE, tag=generator.integers(0, 1000, ROW_COUNT).tolist(), rank=ranks.tolist())
    queries = generator.standard_normal((QUERY_COUNT, DIMENSION_COUNT), np.float32)
    distances = compute_distances(vectors, queries, COSINE)
    distances[:, ranks >= MATCH_COUNT] = np.inf
    recall = measure_recall(node, "copies", queries, distances, filters=["rank", "Lt", MATCH_COUNT], full_scan=is_control)
    print(f"recall@10 is {recall:.3f}")
    return f"expected recall@10 of at least {RECALL_MIN}, got {recall:.3f}" if recall < RECALL_MIN else None


run_check(check_recall)
