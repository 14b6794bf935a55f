"""Promise: mean recall@10 is at least 0.9.

Trigger: each row and query is a rotated sum of 8 of 512 features with Zipf frequencies, so it has no zero element.
With --noise, the sums are not rotated, and each element has noise of up to 0.002.
With --delete-neighbors, the 100 nearest rows of 40 queries are deleted first, for each of eight seeds.
A search that scores only a part of the codes misses neighbors in the other clusters.
Control: the same queries with `full_scan`.
"""

import sys

import numpy as np

from harness import Cluster, Server, run_check
from vector_support import COSINE, compute_distances, measure_recall, upsert_vectors

ROW_COUNT, QUERY_COUNT, DIMENSION_COUNT, FEATURES_PER_ROW = 50_000, 200, 512, 8


def generate_mixtures(generator: np.random.Generator, count: int) -> np.ndarray:
    vectors, shape = np.zeros((count, DIMENSION_COUNT), np.float32), (count, FEATURES_PER_ROW)
    vectors[np.arange(count)[:, None], generator.zipf(1.2, shape) % DIMENSION_COUNT] = generator.uniform(0.1, 1, shape)
    if "--noise" in sys.argv:
        return vectors + generator.uniform(0, 0.002, vectors.shape).astype(np.float32)
    rotation = np.linalg.qr(generator.standard_normal((DIMENSION_COUNT, DIMENSION_COUNT)))[0]
    return vectors @ rotation.astype(np.float32)


def measure_recall_of_seed(node: Server, seed: int, is_control: bool) -> float:
    generator, namespace = np.random.default_rng(seed), f"seed-{seed}"
    queries, vectors = np.split(generate_mixtures(generator, QUERY_COUNT + ROW_COUNT), [QUERY_COUNT])
    upsert_vectors(node, namespace, vectors, COSINE)
    distances = compute_distances(vectors, queries, COSINE)
    if "--delete-neighbors" in sys.argv:
        queries, distances = queries[:40], distances[:40]
        deleted_ids = np.unique(np.argsort(distances, axis=1)[:, :100])
        assert node.send_write(namespace, {"deletes": deleted_ids.tolist()})[0] == 200
        distances[:, deleted_ids] = np.inf
    return measure_recall(node, namespace, queries, distances, full_scan=is_control)


def check_recall_of_mixtures(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    seeds = range(1, 9) if "--delete-neighbors" in sys.argv else [1]
    recalls = [measure_recall_of_seed(node, seed, is_control) for seed in seeds]
    print(f"recall@10 of each seed: {recalls}")
    recall = min(recalls)
    return f"expected recall@10 of at least 0.9, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_of_mixtures)
