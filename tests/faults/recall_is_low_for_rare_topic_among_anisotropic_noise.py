"""Promise: mean recall@10 is at least 0.9.

Trigger: every row has one of 50 main topics, a rare topic of ten rows, and noise whose variance decays over the
dimensions, as in text embeddings. The query is a rare topic plus a weaker, unrelated main topic.
The residuals of one rare topic match less than the noise does by chance, so no cosine bound reveals them.
Control: the same rows and queries, with `full_scan`.
Options: --NAME=VALUE for each element of DEFAULTS.
"""

import sys

import numpy as np

from harness import Cluster, run_check
from vector_support import COSINE, compute_distances, measure_recall, upsert_vectors

DEFAULTS = {"seed": 1, "rows": 40_000, "dimensions": 384, "topics": 50, "rare": 0.5, "noise": 0.8, "main": 0.4, "offset": 1}
OPTIONS = DEFAULTS | {name[2:]: float(value) for name, _, value in (item.partition("=") for item in sys.argv) if value}
RARE_TOPIC_ROW_COUNT, QUERY_COUNT = 10, 200


def generate_directions(generator: np.random.Generator, count: int) -> np.ndarray:
    vectors = generator.standard_normal((count, int(OPTIONS["dimensions"])), dtype=np.float32)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def check_recall_of_rare_topic(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    seed, row_count, dimension_count, topic_count = (int(OPTIONS[name]) for name in ("seed", "rows", "dimensions", "topics"))
    generator = np.random.default_rng(seed)
    main_topics = generate_directions(generator, topic_count)
    rare_topics = generate_directions(generator, row_count // RARE_TOPIC_ROW_COUNT)
    deviations = (np.arange(dimension_count) + OPTIONS["offset"]) ** -0.5
    noise = generator.standard_normal((row_count, dimension_count)) * deviations / np.linalg.norm(deviations)
    vectors = main_topics[generator.integers(topic_count, size=row_count)] + OPTIONS["noise"] * noise
    vectors += OPTIONS["rare"] * rare_topics[generator.permutation(row_count) // RARE_TOPIC_ROW_COUNT]
    queries = rare_topics[:QUERY_COUNT] + OPTIONS["main"] * main_topics[generator.integers(topic_count, size=QUERY_COUNT)]
    vectors, queries = vectors.astype(np.float32), queries.astype(np.float32)
    upsert_vectors(node, "a", vectors, COSINE)
    fields = {"full_scan": True} if is_control else {}
    recall = measure_recall(node, "a", queries, compute_distances(vectors, queries, COSINE), **fields)
    print(f"recall@10 is {recall:.3f}")
    return f"expected recall@10 of at least 0.9, got {recall:.3f}" if recall < 0.9 else None


run_check(check_recall_of_rare_topic)
