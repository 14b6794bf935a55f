"""The official turbopuffer SDK, with only its base URL changed."""

import math
import random
from collections.abc import Sequence
from datetime import datetime
from typing import Any
from urllib.request import Request, urlopen

import pytest
import turbopuffer
from conftest import Cluster
from turbopuffer.lib.namespace import Namespace
from turbopuffer.types import Row

CHUNKS: list[Any] = [
    {"id": 1, "vector": [1.0, 0.0], "path": "src/users.py", "line": 10, "text": "getUserName"},
    {"id": 2, "vector": [0.8, 0.6], "path": "src/http.py", "line": 20, "text": "parseHTTPResponse"},
    {"id": 3, "vector": [0.0, 1.0], "path": "docs/users.md", "line": 30, "text": "user user guide"},
]
SCHEMA: Any = {"text": {"type": "string", "full_text_search": {"tokenizer": "code"}}}


@pytest.fixture
def chunks(namespace: Namespace) -> Namespace:
    response = namespace.write(upsert_rows=CHUNKS, distance_metric="cosine_distance", schema=SCHEMA)
    assert response.rows_affected == len(CHUNKS)
    return namespace


def get_ids(rows: Sequence[Row] | None) -> list[Any]:
    assert rows is not None
    return [row.id for row in rows]


def list_ids(namespace: Namespace, **options: Any) -> list[Any]:
    return get_ids(namespace.query(rank_by=("id", "asc"), top_k=100, **options).rows)


def test_vector_query_returns_exact_distances_and_attributes(chunks: Namespace) -> None:
    rows = chunks.query(
        rank_by=("vector", "ANN", [1, 0]), top_k=2, include_attributes=["path"]
    ).rows
    assert rows is not None
    assert [row["path"] for row in rows] == ["src/users.py", "src/http.py"]
    assert [row["$dist"] for row in rows] == pytest.approx([0.0, 0.2], abs=1e-6)


def test_keyword_query_matches_identifier_parts(chunks: Namespace) -> None:
    assert get_ids(chunks.query(rank_by=("text", "BM25", "user"), top_k=10).rows) == [3, 1]
    assert get_ids(chunks.query(rank_by=("text", "BM25", "http"), top_k=10).rows) == [2]


@pytest.mark.parametrize(
    ("filters", "expected_ids"),
    [
        (("path", "Glob", "src/**"), [1, 2]),
        (("line", "Gte", 20), [2, 3]),
        (("id", "In", [1, 3, 9]), [1, 3]),
        (("text", "ContainsAllTokens", "user name"), [1]),
        (("And", [("line", "Lt", 30), ("Not", ("path", "Eq", "src/users.py"))]), [2]),
    ],
)
def test_filters(chunks: Namespace, filters: Any, expected_ids: list[int]) -> None:
    assert list_ids(chunks, filters=filters) == expected_ids


def test_hybrid_query_fuses_rankings(chunks: Namespace) -> None:
    response = chunks.multi_query(
        queries=[
            {"rank_by": ("vector", "ANN", [1, 0]), "top_k": 3},
            {"rank_by": ("text", "BM25", "user"), "top_k": 3},
        ],
        rerank_by=("RRF",),
    )
    assert [get_ids(result.rows) for result in response.results] == [[1, 3, 2]]


def test_aggregates(chunks: Namespace) -> None:
    response = chunks.query(aggregate_by={"rows": ("Count",), "lines": ("Sum", "line")})
    assert response.aggregations == {"rows": 3, "lines": 60}


def test_patch_delete_and_conditional_write(chunks: Namespace) -> None:
    patches: list[Any] = [{"id": 1, "line": 99}, {"id": 9, "line": 1}]
    assert chunks.write(patch_rows=patches).rows_patched == 1
    assert list_ids(chunks, filters=("line", "Eq", 99)) == [1]
    assert chunks.write(upsert_rows=CHUNKS, upsert_condition=("id", "Eq", None)).rows_affected == 0
    assert (
        chunks.write(deletes=[3], delete_by_filter=("path", "Eq", "src/http.py")).rows_deleted == 2
    )
    assert list_ids(chunks) == [1]


def test_column_write_with_declared_types(namespace: Namespace) -> None:
    columns: Any = {"id": ["a", "b"], "time": [datetime(2024, 1, 2), None], "tags": [["x"], []]}
    namespace.write(upsert_columns=columns, schema={"time": "datetime"})
    assert list_ids(namespace, filters=("time", "Gt", datetime(2024, 1, 1))) == ["a"]
    assert list_ids(namespace, filters=("tags", "NotContains", "x")) == ["b"]


@pytest.mark.usefixtures("chunks")
def test_every_node_sees_a_write_at_once(cluster: Cluster, namespace_name: str) -> None:
    replicas = [cluster.create_client(index).namespace(namespace_name) for index in range(3)]
    for line, writer in enumerate(replicas * 3):
        patch: Any = {"id": 1, "line": line}
        version = writer.write(patch_rows=[patch]).to_dict()["snapshot_version"]
        for reader in replicas:
            response = reader.query(rank_by=("id", "asc"), top_k=1, filters=("line", "Eq", line))
            assert (get_ids(response.rows), response.to_dict()["snapshot_version"]) == (
                [1],
                version,
            )


def test_compressed_bulk_write_has_high_recall(cluster: Cluster, namespace_name: str) -> None:
    generator = random.Random(1)
    vectors = [[generator.gauss(0, 1) for _ in range(64)] for _ in range(5020)]
    vectors, queries = vectors[:5000], vectors[5000:]
    namespace = cluster.create_client(compression=True).namespace(namespace_name)
    namespace.write(
        upsert_columns={"id": list(range(len(vectors))), "vector": vectors},
        distance_metric="euclidean_squared",
    )
    hit_count = 0
    for query in queries:
        ranking = sorted((math.dist(query, vector), index) for index, vector in enumerate(vectors))
        found_ids = get_ids(namespace.query(rank_by=("vector", "ANN", query), top_k=10).rows)
        hit_count += sum(index in found_ids for _, index in ranking[:10])
    assert hit_count >= 0.9 * 10 * len(queries)


def test_namespace_life_cycle(cluster: Cluster, chunks: Namespace, namespace_name: str) -> None:
    client = cluster.create_client()
    assert chunks.metadata().approx_row_count == 3
    assert chunks.schema()["vector"].type == "[2]f32"
    assert chunks.hint_cache_warm().status == "ACCEPTED"
    copy_name = f"{namespace_name}-copy"
    copy = client.namespace(copy_name)
    copy.write(copy_from_namespace=namespace_name)
    assert [entry.id for entry in client.namespaces(prefix=namespace_name)] == [
        namespace_name,
        copy_name,
    ]

    chunks.delete_all()
    assert not chunks.exists()
    with pytest.raises(turbopuffer.NotFoundError):
        list_ids(chunks)
    assert list_ids(copy) == [1, 2, 3]


def test_schema_objects_can_be_sent_back(chunks: Namespace) -> None:
    expected = chunks.schema()
    for schema in [expected, chunks.metadata().schema_]:
        configs: Any = {name: config.model_dump(warnings=False) for name, config in schema.items()}
        assert chunks.update_schema(schema=configs) == expected


def test_invalid_write_applies_nothing(chunks: Namespace) -> None:
    with pytest.raises(turbopuffer.BadRequestError, match="vector"):
        chunks.write(upsert_rows=[{"id": 4, "vector": [1.0, 2.0, 3.0]}], deletes=[1])
    assert list_ids(chunks) == [1, 2, 3]


def test_every_node_answers_head_with_the_length_of_get(
    cluster: Cluster, namespace: Namespace, namespace_name: str
) -> None:
    namespace.write(upsert_rows=[{"id": 1}])
    for node_url in cluster.node_urls:
        url = f"{node_url}/v1/namespaces/{namespace_name}/schema"
        with urlopen(Request(url, method="HEAD")) as head, urlopen(url) as get:
            assert head.headers.get_all("Content-Length") == [str(len(get.read()))]
