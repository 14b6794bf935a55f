"""A cold query answers within 600 ms, and a warm one within 50 ms.

Trigger: 48 uncached namespaces with 13 MB of vector codes each get one `ANN` query at once. Each scans all its codes, and
together they exceed the node's query memory. With `--subqueries`, a warm request has 16 `ANN` subqueries on 52 MB of codes.
The control has one namespace and one subquery.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness import Cluster, run_check
from setup_steps import commit_write
from vector_support import COSINE, encode_vectors, generate_embeddings

HAS_SUBQUERIES = "--subqueries" in sys.argv
BATCH_ROW_COUNT, BATCH_COUNT = 30_000, 16 if HAS_SUBQUERIES else 4


def check_query_latency(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1, ["--threads=4", "--memory-cache-size=1GiB"])
    generator = np.random.default_rng(0)
    schema = {"vector": {"type": "[768]i8", "ann": True}}
    for first_id in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        vectors = np.round(200 * generate_embeddings(generator, BATCH_ROW_COUNT, 768)).clip(-127, 127)
        columns = {"id": list(range(first_id, first_id + BATCH_ROW_COUNT)), "vector": encode_vectors(vectors)}
        write = {"upsert_columns": columns, "schema": schema, "distance_metric": COSINE, "disable_backpressure": True}
        commit_write(node, "a-0", write)
    subquery_count = 16 if HAS_SUBQUERIES and not is_control else 1
    queries = [{"rank_by": ["vector", "ANN", encode_vectors(vector)], "top_k": 10} for vector in vectors[:subquery_count]]

    def time_query(index: int) -> float:
        started_at = time.monotonic()
        status, body = node.send_query(f"a-{index}", {"queries": queries})
        assert status in (200, 429, 503), (status, body)
        return time.monotonic() - started_at if status == 200 else float("inf")

    if HAS_SUBQUERIES:
        seconds = min(time_query(0) for _ in range(20))
        return f"the fastest warm query takes {seconds:.3f} s" if seconds > 0.05 else None
    namespace_count = 1 if is_control else 48
    for index in range(1, namespace_count):
        commit_write(node, f"a-{index}", {"copy_from_namespace": "a-0"})
    assert node.send_request("POST", "/admin/drop-caches")[0] == 200
    with ThreadPoolExecutor(namespace_count) as executor:
        seconds = max(executor.map(time_query, range(namespace_count)))
    return f"the slowest cold query takes {seconds:.2f} s" if seconds > 0.6 else None


run_check(check_query_latency)
