"""Branches, copies, a change of the embedding model and erasure, through the official SDK."""

import contextlib
import random
import struct
from typing import Any

import pytest
import turbopuffer
from conftest import Cluster
from turbopuffer.lib.namespace import Namespace

# The rows exceed the tail, so they are stored in a segment object.
ROW_COUNT = 2000


def generate_vector(row_id: int, dimension_count: int) -> list[float]:
    generator = random.Random(row_id * 1000 + dimension_count)
    return [generator.gauss(0, 1) for _ in range(dimension_count)]


@pytest.fixture
def source(namespace: Namespace) -> Namespace:
    rows: list[Any] = [
        {"id": row_id, "vector": generate_vector(row_id, 128), "text": f"chunk {row_id}"}
        for row_id in range(ROW_COUNT)
    ]
    namespace.write(upsert_rows=rows, distance_metric="cosine_distance")
    return namespace


def find_nearest_ids(namespace: Namespace, column: str, vector: list[float]) -> list[Any]:
    rows = namespace.query(rank_by=(column, "ANN", vector), top_k=10).rows
    assert rows is not None
    return [row.id for row in rows]


def test_branch_diverges_and_restores_its_deleted_source(
    cluster: Cluster, source: Namespace, namespace_name: str
) -> None:
    branch_name = f"{namespace_name}-branch"
    branch = cluster.create_client(1).namespace(branch_name)
    assert branch.branch_from(source_namespace=namespace_name).rows_affected == ROW_COUNT
    assert cluster.list_object_names(branch_name) == ["head"]

    branch.write(deletes=[7])
    assert find_nearest_ids(source, "vector", generate_vector(7, 128))[0] == 7
    assert 7 not in find_nearest_ids(branch, "vector", generate_vector(7, 128))
    with pytest.raises(turbopuffer.BadRequestError, match="already exists"):
        source.branch_from(source_namespace=branch_name)

    source.delete_all()
    assert source.branch_from(source_namespace=branch_name).rows_affected == ROW_COUNT - 1
    assert find_nearest_ids(source, "vector", generate_vector(8, 128))[0] == 8


def test_copy_of_a_branch_has_its_own_objects(
    cluster: Cluster, source: Namespace, namespace_name: str
) -> None:
    client = cluster.create_client(1, compression=True)
    branch_name, copy_name = f"{namespace_name}-branch", f"{namespace_name}-copy"
    branch, copy = client.namespace(branch_name), client.namespace(copy_name)
    branch.branch_from(source_namespace=namespace_name)
    assert copy.copy_from(source_namespace=branch_name).rows_affected == ROW_COUNT
    assert len(cluster.list_object_names(copy_name)) == 2
    assert find_nearest_ids(copy, "vector", generate_vector(7, 128))[0] == 7


def test_vector_column_is_replaced_while_the_old_one_serves(source: Namespace) -> None:
    column: Any = {"type": "[48]f16", "ann": {"distance_metric": "euclidean_squared"}}
    source.update_schema(schema={"embedding": column})
    assert find_nearest_ids(source, "embedding", generate_vector(0, 48)) == []
    source.write(upsert_rows=[{"id": 0, "vector": generate_vector(0, 128)}])
    distance: Any = {"distance": ("embedding", "VectorDist", generate_vector(0, 48))}
    rows = source.query(rank_by=("id", "asc"), top_k=1, compute_attributes=distance).rows
    assert [row.to_dict() for row in rows or []] == [{"id": 0}]

    for start in range(0, ROW_COUNT, 500):
        ids = range(start, start + 500)
        patches: list[Any] = [{"id": i, "embedding": generate_vector(i, 48)} for i in ids]
        assert source.write(patch_rows=patches).rows_patched == len(ids)
        for row_id in (start, ROW_COUNT - 1):
            assert find_nearest_ids(source, "vector", generate_vector(row_id, 128))[0] == row_id
        vector = generate_vector(start, 48)
        assert find_nearest_ids(source, "embedding", vector)[0] == start
        exact: Any = {"rank_by": ("embedding", "kNN", vector), "filters": ("id", "Gte", 0)}
        assert len(source.query(**exact, top_k=ROW_COUNT).rows or []) == ids.stop

    drop: Any = {"vector": {"drop": True}}
    assert set(source.update_schema(schema=drop)) == {"id", "text", "embedding"}
    rows = source.query(
        rank_by=("embedding", "ANN", generate_vector(9, 48)), top_k=1, include_attributes=True
    ).rows
    assert rows is not None
    assert (rows[0].id, rows[0]["text"], rows[0].vector) == (9, "chunk 9", None)
    with pytest.raises(turbopuffer.BadRequestError, match="is missing"):
        source.write(upsert_rows=[{"id": 1}])
    source.write(upsert_rows=[{"id": 1}], extra_body={"allow_missing_vectors": True})
    assert 1 not in find_nearest_ids(source, "embedding", generate_vector(1, 48))


def list_directories_with(cluster: Cluster, content: bytes) -> set[str]:
    """Returns the directories of the store and the nodes in which a file has `content`."""
    names = set()
    for path in cluster.data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if content in path.read_bytes():
                names.add(path.relative_to(cluster.data_directory).parts[0])
    return names


@pytest.mark.parametrize("deletes_namespace", [False, True])
def test_purge_erases_the_store_and_the_disk_caches(
    cluster: Cluster, namespace: Namespace, namespace_name: str, deletes_namespace: bool
) -> None:
    # Vectors are stored without compression, so their bytes can be found.
    secret = [random.random() for _ in range(128)]
    secret_bytes = struct.pack("<4f", *secret[:4])
    rows: list[Any] = [{"id": i, "vector": generate_vector(i, 128)} for i in range(ROW_COUNT)]
    rows[0]["vector"] = rows[1]["vector"] = secret
    namespace.write(upsert_rows=rows, distance_metric="cosine_distance")
    namespace.write(deletes=[0, 1])
    assert list_directories_with(cluster, secret_bytes) > {"store"}
    if deletes_namespace:
        namespace.delete_all()

    path = f"/v2/namespaces/{namespace_name}/purge"
    response = cluster.create_client(2).post(path, cast_to=object)
    assert isinstance(response, dict) and response.pop("snapshot_version") >= 2
    assert response == {"retained_object_count": 0, "retaining_branches": []}
    assert list_directories_with(cluster, secret_bytes) == set()

    logs = "".join(path.read_text() for path in cluster.data_directory.glob("node-*.log"))
    entries = [line for line in logs.splitlines() if namespace_name in line and "succeeded" in line]
    assert sum("purge_namespace" in entry for entry in entries) == 1
    assert sum("delete_namespace" in entry for entry in entries) == deletes_namespace
