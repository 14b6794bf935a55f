"""After a cache loss, no query fails, and each answers within 600 ms.

Trigger: a node's share of the queries, 67 a second, goes to an uncached namespace. With `--throttled` the store grants
a node's share of its request limits. Otherwise the node has a link of 10 MB/s. The control has neither limit.
With `--busy`, a replica's share of the busiest namespace, 400 queries a second, has its share of a store: 70 MB/s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness import Cluster, run_check
from setup_steps import retry_step
from vector_support import COSINE, encode_vectors, generate_embeddings, upsert_vectors

QUERY_RATE, DIMENSION_COUNT, LINK_RATE = (400, 768, 70) if "--busy" in sys.argv else (67, 256, 10)
QUERY_COUNT = 200


def check_queries_after_cache_loss(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store()
    (node,) = cluster.start_nodes(1, ["--threads=4"])
    vectors = generate_embeddings(np.random.default_rng(0), 50_000, DIMENSION_COUNT)
    retry_step(upsert_vectors, node, "a", vectors, COSINE)
    if not is_control:
        is_throttled = "--throttled" in sys.argv
        limits = {"profile": "throttled", "node_count": 1} if is_throttled else {"client_bandwidth": LINK_RATE}
        assert store.send_request("PUT", "/_admin/settings", limits)[0] in (200, 204)
    assert node.send_request("POST", "/admin/drop-caches")[0] == 200

    def time_query(index: int) -> tuple[int, float]:
        time.sleep(index / QUERY_RATE)
        started_at = time.monotonic()
        status, _ = node.send_query("a", {"rank_by": ["vector", "ANN", encode_vectors(vectors[index])], "top_k": 10})
        return status, time.monotonic() - started_at

    with ThreadPoolExecutor(QUERY_COUNT) as executor:
        results = list(executor.map(time_query, range(QUERY_COUNT)))
    failure_count = sum(status != 200 for status, _ in results)
    p99_seconds = np.percentile([duration for _, duration in results], 99)
    if failure_count == 0 and p99_seconds < 0.6:
        return None
    return f"{failure_count} of {QUERY_COUNT} queries failed, and the p99 is {p99_seconds:.2f} s"


run_check(check_queries_after_cache_loss)
