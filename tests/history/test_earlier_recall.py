"""Recall on segments of earlier releases that are too large for a frozen fixture.

Releases 0.3.0 (COLDTIER_VERSION_3_BINARY) and 0.4.0 (COLDTIER_VERSION_4_BINARY) build them. A pin keeps them readable while
the current release rewrites them.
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
    schema = {"vector": {"type": f"[{rows.shape[1]}]f32", "ann": True}}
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


def generate_two_topic_data() -> tuple[Matrix, dict[str, Matrix]]:
    """Returns rows with a main and a rare topic, and queries by class. Only a cosine bound finds the rare topic's rows."""
    generator, dimension_count = np.random.default_rng(0), 768

    def sample_directions(count: int) -> Matrix:
        return generator.standard_normal((count, dimension_count), np.float32) / np.float32(dimension_count**0.5)

    main_topics, rare_topics = sample_directions(ROW_COUNT // 60), sample_directions(ROW_COUNT // 10)

    def sample_vectors(count: int, main_weight: float, rare_weight: float) -> Matrix:
        topics = main_weight * generator.choice(main_topics, count) + rare_weight * generator.choice(rare_topics, count)
        return np.asarray(topics + 0.4 * sample_directions(count), np.float32)

    return sample_vectors(ROW_COUNT, 1, 0.6), {"typical": sample_vectors(100, 1, 0.6), "rare": sample_vectors(100, 0.5, 1)}


@pytest.mark.parametrize("format_version", [4, 5])
def test_recall_holds_before_and_after_the_recalibration(cluster: Cluster, format_version: int) -> None:  # noqa: F811
    (rows, query_classes), metric = generate_two_topic_data(), METRICS[0]
    earlier_binary = os.environ["COLDTIER_VERSION_4_BINARY"]
    (earlier_node,) = cluster.start_nodes(1, binary=earlier_binary)
    load_rows(earlier_node, metric, rows)
    version = read_settled_version(earlier_node, metric)
    earlier_node.stop_process(signal.SIGTERM)

    def measure_class(node: Server, path: str, label: str) -> tuple[float, float]:
        """Returns the recall, and the share of the codes that a query scans."""
        queries, hit_count, code_count = query_classes[label], 0, 0
        for query, distances in zip(queries, compute_distances(metric, rows, queries), strict=True):
            body = {"rank_by": ["vector", "ANN", query.tolist()], "top_k": 10}
            status, response = node.send_request("POST", f"/v2/namespaces/{metric}/{path}", body)
            assert status == 200, response
            hit_count += int(np.isin(distances.argsort()[:10], [row["id"] for row in response["rows"]]).sum())
            code_count += response["performance"]["scanned_code_count"]
        return hit_count / (10 * len(queries)), code_count / (ROW_COUNT * len(queries))

    def assert_selective_search(node: Server) -> None:
        recall, scanned_share = measure_class(node, "query", "typical")
        assert recall >= RECALL_MIN and scanned_share < 0.2, (recall, scanned_share)

    (node,) = cluster.start_nodes(1, [f"--max-format-version={format_version}"])
    assert node.send_request("POST", f"/v2/namespaces/{metric}/pin_snapshot")[1]["snapshot_version"] == version
    assert measure_class(node, f"query_snapshot?snapshot_version={version}", "rare")[0] >= RECALL_MIN
    assert wait_until(lambda: read_settled_version(node, metric) > version, 120)
    assert measure_class(node, "query", "rare")[0] >= RECALL_MIN
    assert_selective_search(node)
    if format_version == 4:
        node.stop_process(signal.SIGTERM)
        assert_selective_search(cluster.start_nodes(1, binary=earlier_binary)[0])


def test_search_is_selective_before_the_recalibration(request: pytest.FixtureRequest, cluster: Cluster) -> None:  # noqa: F811
    (rows, query_classes), metric = generate_two_topic_data(), METRICS[0]
    (earlier_node,) = cluster.start_nodes(1, binary=os.environ["COLDTIER_VERSION_4_BINARY"])
    load_rows(earlier_node, metric, rows)
    version = read_settled_version(earlier_node, metric)

    def measure_scanned_share(node: Server, path: str) -> float:
        queries, code_count = query_classes["typical"], 0
        for query in queries:
            body = {"rank_by": ["vector", "ANN", query.tolist()], "top_k": 10}
            status, response = node.send_request("POST", f"/v2/namespaces/{metric}/{path}", body)
            assert status == 200 and response["snapshot_version"] == version, response
            code_count += response["performance"]["scanned_code_count"]
        return code_count / (ROW_COUNT * len(queries))

    assert measure_scanned_share(earlier_node, "query") < 0.2
    earlier_node.stop_process(signal.SIGTERM)
    (node,) = cluster.start_nodes(1)
    assert node.send_request("POST", f"/v2/namespaces/{metric}/pin_snapshot")[1]["snapshot_version"] == version
    scanned_share = measure_scanned_share(node, f"query_snapshot?snapshot_version={version}")
    request.applymarker(pytest.mark.xfail(reason=f"without cosine bounds it scans {scanned_share:.2f} of the codes", strict=True))
    assert scanned_share < 0.2


def test_pages_of_one_version_repeat_no_row_across_the_upgrade(
    request: pytest.FixtureRequest,
    cluster: Cluster,  # noqa: F811
) -> None:
    (rows, query_classes), metric = generate_two_topic_data(), METRICS[0]
    (earlier_node,) = cluster.start_nodes(1, binary=os.environ["COLDTIER_VERSION_4_BINARY"])
    load_rows(earlier_node, metric, rows)
    version = read_settled_version(earlier_node, metric)

    def read_pages(node: Server, path: str, offset: int) -> set[tuple[int, int]]:
        """Returns the index of each query with each id in its page."""
        hits: set[tuple[int, int]] = set()
        for index, query in enumerate(query_classes["rare"]):
            body = {"rank_by": ["vector", "ANN", query.tolist()], "limit": 10, "offset": offset}
            status, response = node.send_request("POST", f"/v2/namespaces/{metric}/{path}", body)
            assert status == 200 and response["snapshot_version"] == version, response
            hits.update((index, row["id"]) for row in response["rows"])
        return hits

    first_hits = read_pages(earlier_node, "query", 0)
    earlier_node.stop_process(signal.SIGTERM)
    (node,) = cluster.start_nodes(1)
    assert node.send_request("POST", f"/v2/namespaces/{metric}/pin_snapshot")[1]["snapshot_version"] == version
    second_hits = read_pages(node, f"query_snapshot?snapshot_version={version}", 10)
    request.applymarker(pytest.mark.xfail(reason="the releases read different clusters", strict=True))
    assert not first_hits & second_hits
