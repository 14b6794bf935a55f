"""The cold storage round trips of every query of `scripts/time_operators.py`."""

import random
from typing import Any

import pytest
import time_operators
from conftest import Cluster
from turbopuffer.lib.namespace import Namespace

# A namespace in its head takes one round trip. A larger one adds the indexes, then the rows.
ROUND_TRIP_COUNTS_MAX = {100: 1, 50_000: 3}
# Random vectors have no clusters, so the verification of an approximate search reads more of them.
ANN_ROUND_TRIP_COUNTS_MAX = {100: 1, 50_000: 4}


@pytest.mark.parametrize("row_count", ROUND_TRIP_COUNTS_MAX)
def test_cold_round_trips_are_bounded(
    cluster: Cluster, namespace: Namespace, namespace_name: str, row_count: int
) -> None:
    generator = random.Random(0)
    rows: Any = [time_operators.create_row(generator, row_id) for row_id in range(row_count)]
    schema: Any = time_operators.SCHEMA
    namespace.write(upsert_rows=rows, schema=schema, distance_metric="euclidean_squared")
    entry_node, *other_nodes = map(time_operators.Node, cluster.node_urls)
    entry_node.wait_until_settled(namespace_name)
    counts = {}
    for label, query in time_operators.list_queries().items():
        for node in other_nodes:
            node.send_request("POST", "/admin/drop-caches")
        counts[label] = entry_node.measure_cold_query(namespace_name, query)["storage_round_trips"]
    ann_counts = [counts.pop(label) for label in list(counts) if label.startswith("rank ANN")]
    assert 1 <= min(ann_counts) <= max(ann_counts) <= ANN_ROUND_TRIP_COUNTS_MAX[row_count]
    expected_counts = range(1, ROUND_TRIP_COUNTS_MAX[row_count] + 1)
    assert {label: count for label, count in counts.items() if count not in expected_counts} == {}
    if max(ann_counts) not in expected_counts:
        pytest.xfail(f"ANN takes {max(ann_counts)} round trips, expected {expected_counts[-1]}")
