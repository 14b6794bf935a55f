"""Aggregates, asynchronous copies, pinning and encryption, through the Python SDK."""

import time
from collections.abc import Callable
from typing import Any

import pytest
from conftest import Cluster
from turbopuffer import BadRequestError, NotFoundError
from turbopuffer.lib.namespace import Namespace

ROWS: Any = [
    {"id": 1, "path": "a.rs", "size": 10, "edited_at": "2024-01-31T10:15:00Z"},
    {"id": 2, "path": "a.rs", "size": 25, "edited_at": "2024-01-31T23:59:59Z"},
    {"id": 3, "path": "b.rs", "edited_at": "2024-02-01T00:00:00Z"},
]


@pytest.fixture
def files(namespace: Namespace) -> Namespace:
    schema: Any = {"edited_at": "datetime"}
    namespace.write(upsert_rows=ROWS, schema=schema, encryption={"mode": "default"})
    return namespace


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_aggregates_of_expressions(files: Namespace) -> None:
    groups = files.query(
        group_by=[{"day": ("DateTrunc", "day", "edited_at")}],
        aggregate_by={
            "mean": ("Avg", "size"),
            "halves": ("Sum", ("Div", "size", 2.0)),
            "rounded": ("Max", ("Cast", "int", ("Div", ("Cast", "float", "size"), 2))),
            "largest": ("ApproxPercentile", "size", 1.0),
            "hours": ("Distinct", ("DatePart", "hour", "edited_at")),
            "paths": ("CountDistinct", "path"),
            "first": ("Min", "path"),
        },
    ).aggregation_groups
    assert groups is not None
    assert [dict(group) for group in groups] == [
        {"day": "2024-01-31T00:00:00.000000000Z", "mean": 17.5, "halves": 17, "rounded": 13}
        | {"largest": 25.0, "hours": [10, 23], "paths": 1, "first": "a.rs"},
        {"day": "2024-02-01T00:00:00.000000000Z", "halves": 0, "hours": [0]}
        | {"paths": 1, "first": "b.rs"},
    ]


@pytest.mark.parametrize(
    ("aggregate", "message"),
    [
        (("Avg", "path"), "expected a number"),
        (("Sum", ("Add", "size", "id")), "types int and uint"),
        (("Sum", ("Add", 1, 2)), "literal"),
        (("Sum", ("Mul", "size", 0.5)), "0.5"),
        (("Sum", ("Div", 1, ("Sub", "size", 10))), "divisor is 0"),
        (("Sum", ("Sub", "id", 2)), "outside the range of uint"),
        (("Min", ("DateTrunc", "day", "size")), "expected datetime"),
        (("ApproxPercentile", "size", 99), "quantile"),
        (("Median", "size"), "Median"),
    ],
)
def test_invalid_aggregate(files: Namespace, aggregate: Any, message: str) -> None:
    with pytest.raises(BadRequestError, match=message):
        files.query(aggregate_by={"result": aggregate})


def test_order_by(files: Namespace) -> None:
    rows = files.query(order_by=("edited_at", "desc"), limit=1).rows
    assert rows is not None
    assert rows[0].id == 3


def test_last_write_at_ignores_a_schema_change(files: Namespace) -> None:
    written_at = files.metadata().updated_at
    time.sleep(0.01)
    files.update_schema(schema={"owner": "string"})
    metadata = files.metadata()
    assert metadata.last_write_at == written_at < metadata.updated_at
    files.write(deletes=[1])
    metadata = files.metadata()
    assert metadata.last_write_at == metadata.updated_at


@pytest.mark.xfail(raises=KeyError, strict=True, reason="the SDK drops the headers of a poll")
def test_schema_update_states_its_version(files: Namespace) -> None:
    response = files.with_raw_response.update_schema(schema={"owner": "string"})
    assert response.headers["x-snapshot-version"] == "2"


def test_asynchronous_copy(cluster: Cluster, files: Namespace, namespace_name: str) -> None:
    copy = cluster.create_client(1).namespace(f"{namespace_name}-copy")
    with pytest.raises(NotFoundError):
        copy.start_copy_from(source_namespace="absent")
    token = copy.start_copy_from(
        source_namespace=namespace_name, dest_encryption={"mode": "default"}
    ).token
    wait_until(lambda: copy.poll_copy_from(token).status == "finished")
    operation = (
        cluster.create_client(2).namespace(f"{namespace_name}-copy").poll_copy_from(token).to_dict()
    )
    result: Any = operation["result"]
    assert result["success"]["rows_affected"] == copy.metadata().approx_row_count == len(ROWS)
    with pytest.raises(NotFoundError):
        files.poll_copy_from(token)
    with pytest.raises(BadRequestError, match="already exists"):
        copy.start_copy_from(source_namespace=namespace_name)


def test_pinning(cluster: Cluster, files: Namespace, namespace_name: str) -> None:
    def count_ready_replicas() -> int:
        pinning = files.metadata().pinning
        return pinning.status.ready_replicas if pinning and pinning.status else 0

    with pytest.raises(BadRequestError, match="expected 1 to 32"):
        files.update_metadata(pinning={"replicas": 0})
    files.update_metadata(pinning={"replicas": 2})
    wait_until(lambda: count_ready_replicas() == 2)
    assert files.update_metadata(read_only=True).pinning is not None
    branch = cluster.create_client().namespace(f"{namespace_name}-branch")
    branch.branch_from(source_namespace=namespace_name)
    assert branch.metadata().pinning is None
    assert files.update_metadata(pinning=None).pinning is None
