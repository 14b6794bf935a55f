"""Recall on segments of format versions 1 and 2 that are too large for a frozen fixture.

Release 0.3.0 (COLDTIER_VERSION_3_BINARY) builds them. A pin keeps them readable while the current release rewrites them.
"""

import base64
import os
import signal
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

from test_rolling_upgrade import Cluster, Server, cluster, wait_until  # noqa: F401

ROW_COUNT, DIMENSION_COUNT, TOPIC_COUNT, QUERY_COUNT = 24_000, 384, 300, 40
RECALL_MIN = 0.95
METRICS = ["cosine_distance", "euclidean_squared"]
IDS = np.arange(ROW_COUNT)
# Each filter, and the rows that it matches.
FILTERS: list[tuple[list[Any], NDArray[np.bool]]] = [
    (["id", "NotEq", None], IDS >= 0),
    (["category", "Eq", 1], IDS % 10 == 1),
    (["category", "NotEq", 0], IDS % 10 != 0),
    (["id", "In", IDS[::343].tolist()], IDS % 343 == 0),
]

Matrix = NDArray[np.float32]


def generate_data() -> tuple[Matrix, dict[str, Matrix]]:
    """Returns rows with unequal norms around topics, and queries by class. Ten rows also have each rare topic."""
    generator = np.random.default_rng(0)

    def sample_noise(count: int) -> Matrix:
        scales = np.arange(1, DIMENSION_COUNT + 1, dtype=np.float32) ** -0.3
        return generator.standard_normal((count, DIMENSION_COUNT), np.float32) * scales

    topics, rare_topics = sample_noise(TOPIC_COUNT), sample_noise(QUERY_COUNT)
    rows, typical = (
        topics[generator.integers(TOPIC_COUNT, size=count)] + sample_noise(count) for count in (ROW_COUNT, QUERY_COUNT)
    )
    rows[generator.choice(ROW_COUNT, (10, QUERY_COUNT), replace=False)] += rare_topics
    rows *= generator.lognormal(0, 0.3, (ROW_COUNT, 1)).astype(np.float32)
    return rows, {"typical": typical, "rare": rare_topics, "mixed": typical + 1.6 * rare_topics}


def load_rows(node: Server, metric: str, rows: Matrix) -> None:
    columns = {"id": IDS.tolist(), "category": (IDS % 10).tolist(), "vector": base64.b64encode(rows.tobytes()).decode()}
    schema = {"vector": {"type": f"[{DIMENSION_COUNT}]f32", "ann": True}}
    status, body = node.send_write(metric, {"distance_metric": metric, "schema": schema, "upsert_columns": columns})
    assert status == 200, body


def read_settled_version(node: Server, name: str) -> int:
    def read_metadata() -> Any:
        return node.send_request("GET", f"/v2/namespaces/{name}/metadata")[1]

    assert wait_until(lambda: read_metadata()["index"]["status"] == "up-to-date", 120)
    return int(read_metadata()["snapshot_version"])


def compute_distances(metric: str, rows: Matrix, queries: Matrix) -> Matrix:
    """Returns values in the order of the distances, for each query and row."""
    products, norms = queries @ rows.T, np.linalg.norm(rows, axis=1)
    return np.asarray(-products / norms if metric == "cosine_distance" else norms**2 - 2 * products)


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_recall_holds_before_the_rewrite(cluster: Cluster, format_version: int) -> None:  # noqa: F811
    rows, query_classes = generate_data()
    options = [f"--max-format-version={format_version}"]
    (earlier_node,) = cluster.start_nodes(1, options, os.environ["COLDTIER_VERSION_3_BINARY"])
    for metric in METRICS:
        load_rows(earlier_node, metric, rows)
    versions = {metric: read_settled_version(earlier_node, metric) for metric in METRICS}
    earlier_node.stop_process(signal.SIGTERM)

    (node,) = cluster.start_nodes(1)
    for metric, version in versions.items():
        # A rewrite of the vector index would have raised the version.
        assert node.send_request("POST", f"/v2/namespaces/{metric}/pin_snapshot")[1]["snapshot_version"] == version

    def query_ids(metric: str, query: Matrix, filters: Any) -> list[int]:
        path = f"/v2/namespaces/{metric}/query_snapshot?snapshot_version={versions[metric]}"
        body = {"rank_by": ["vector", "ANN", query.tolist()], "filters": filters, "top_k": 10}
        status, response = node.send_request("POST", path, body)
        assert status == 200, response
        return [row["id"] for row in response["rows"]]

    for metric in METRICS:
        for label, queries in query_classes.items():
            distances = compute_distances(metric, rows, queries)
            for filters, is_match in FILTERS:
                nearest = np.where(is_match, distances, np.inf).argsort()[:, :10]
                results = [query_ids(metric, query, filters) for query in queries]
                recall = np.mean([np.isin(ids, result) for ids, result in zip(nearest, results, strict=True)])
                assert recall >= RECALL_MIN, (metric, label, filters[:2], recall)
