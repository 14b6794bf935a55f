"""Promise: a cold query takes at most five storage rounds.

Trigger: an `ANN` query in one of two groups of 60,000 near-identical vectors of 768 dimensions.
Cause: the codes cannot order those rows, so the search reads them all, in a round for each 32 MiB.
Control: the same rows with 30,000 times the spread.
"""

import numpy as np

from harness import Cluster, run_check
from setup_steps import retry_step
from vector_support import EUCLIDEAN, encode_vectors, generate_embeddings, upsert_vectors

ROW_COUNT, BATCH_ROW_COUNT, QUERY_COUNT, ROUND_COUNT_MAX = 120_000, 30_000, 6, 5


def check_cold_round_count(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    vectors = generate_embeddings(np.random.default_rng(1), ROW_COUNT, 768)
    vectors = vectors[np.arange(ROW_COUNT) % 2] + (0.3 if is_control else 0.00001) * vectors
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        retry_step(upsert_vectors, node, "a", vectors[first_id : first_id + BATCH_ROW_COUNT], EUCLIDEAN, first_id)

    def explain_query(vector: np.ndarray) -> str:
        query = {"rank_by": ["vector", "ANN", encode_vectors(vector)], "top_k": 10}
        status, body = node.send_request("POST", "/v2/namespaces/a/explain_query", query)
        assert status == 200, (status, body)
        return body["plan_text"]

    round_counts = []
    for vector in vectors[:QUERY_COUNT]:
        reads = [line.split() for line in retry_step(explain_query, vector).splitlines() if line.startswith("round ")]
        round_counts.append(len({read[1] for read in reads}))
        print(f"{round_counts[-1]} rounds, {sum(int(read[-2]) for read in reads) / 1e6:.0f} MB")
    if max(round_counts) > ROUND_COUNT_MAX:
        return f"a cold query takes {max(round_counts)} rounds, expected at most {ROUND_COUNT_MAX}"
    return None


run_check(check_cold_round_count)
