"""Restore points, through the official SDK."""

from typing import Any, cast

from conftest import Cluster
from turbopuffer.lib.namespace import Namespace

ROW_COUNT = 2000


def count_rows(namespace: Namespace, **options: Any) -> object:
    response = namespace.query(aggregate_by={"count": ("Count",)}, **options)
    assert response.aggregations is not None
    return response.aggregations["count"]


def test_wrong_deletion_is_queried_branched_and_undone(
    cluster: Cluster, namespace: Namespace, namespace_name: str
) -> None:
    rows: list[Any] = [{"id": row_id, "text": f"{row_id} " * 100} for row_id in range(ROW_COUNT)]
    namespace.write(upsert_rows=rows)
    namespace.write(delete_by_filter=("id", "Gte", 10))

    client, path = cluster.create_client(1), f"/v2/namespaces/{namespace_name}"
    listing = cast(Any, client.get(f"{path}/restore_points", cast_to=object))
    [point] = listing["restore_points"]
    assert (point["reason"], point["row_count"]) == ("row_deletion", ROW_COUNT)
    as_of = {"as_of": point["snapshot_version"]}
    assert count_rows(namespace) == 10
    assert count_rows(namespace, extra_query=as_of) == ROW_COUNT

    branch = client.namespace(f"{namespace_name}-branch")
    source: Any = {"source_namespace": namespace_name, **as_of}
    branch.write(branch_from_namespace=source)
    assert count_rows(branch) == ROW_COUNT

    namespace.delete_all()
    client.post(f"{path}/restore", body=as_of, cast_to=object)
    assert count_rows(namespace) == ROW_COUNT
