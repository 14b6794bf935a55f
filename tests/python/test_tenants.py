"""Tokens, usage, quotas and rate limits, through the Python SDK."""

import contextlib
import hashlib
import json
import os
import time
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import Cluster, run_cluster
from turbopuffer import PermissionDeniedError, RateLimitError, Turbopuffer

LIMITS = {"acme": {}, "quota": {"max_stored_bytes": 50_000}, "rate": {"requests_per_second": 5}}


@pytest.fixture(scope="module")
def tenants(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Each key is its own name and prefix."""
    directory = tmp_path_factory.mktemp("tenants")
    keys = [
        {"name": name, "sha256": hashlib.sha256(name.encode()).hexdigest(), **limits}
        | {"namespace_prefixes": [name], "permissions": ["read", "write"]}
        for name, limits in LIMITS.items()
    ]
    (directory / "keys.json").write_text(json.dumps({"keys": keys}))
    options = [f"--api-keys-file={directory}/keys.json", "--usage-namespace=usage"]
    yield from run_cluster(directory, *options, "--usage-interval=250ms")


def create_client(cluster: Cluster, key: str, node_index: int = 0) -> Turbopuffer:
    return Turbopuffer(base_url=cluster.node_urls[node_index], api_key=key, max_retries=0)


def test_token_of_one_node_restricts_the_rows_on_all(tenants: Cluster) -> None:
    backend = create_client(tenants, "acme")
    rows: Any = [{"id": index, "groups": [f"g{index}"], "text": "parse"} for index in range(3)]
    schema: Any = {"text": {"type": "string", "full_text_search": True}}
    backend.namespace("acme-main").write(upsert_rows=rows, schema=schema)
    body = {"namespaces": ["acme-main"], "filters": ["groups", "Contains", "g1"]}
    issued: Any = backend.post("/v1/tokens", body=body, cast_to=object)
    for node_index in range(3):
        namespace = create_client(tenants, issued["token"], node_index).namespace("acme-main")
        result = namespace.query(rank_by=("text", "BM25", "parse"), limit=10)
        assert [row.id for row in result.rows or []] == [1]
        assert namespace.query(aggregate_by={"count": ("Count",)}).aggregations == {"count": 1}
        with pytest.raises(PermissionDeniedError):
            namespace.write(deletes=[1])


def test_quota_follows_the_usage(tenants: Cluster) -> None:
    client = create_client(tenants, "quota")
    rows: Any = [{"id": 1, "text": os.urandom(20_000).hex()}]
    written = client.namespace("quota-1").write(upsert_rows=rows).billing
    assert written.billable_logical_bytes_written == 40_008
    for _ in range(100):
        usage: Any = client.get("/v1/usage?prefix=quota-", cast_to=object)
        if usage["written_bytes"] and usage["stored_bytes"]:
            break
        time.sleep(0.1)
    assert (usage["namespace_count"], usage["written_bytes"]) == (1, 40_008)
    time.sleep(1.1)  # A node reuses the total of a quota for 1 s.
    with pytest.raises(PermissionDeniedError, match="max_stored_bytes 50000"):
        create_client(tenants, "quota", 1).namespace("quota-2").write(upsert_rows=rows)
    assert client.namespace("quota-1").write(deletes=[1]).rows_affected == 1


def test_rate_limit_counts_all_nodes(tenants: Cluster) -> None:
    clients = [create_client(tenants, "rate", node_index) for node_index in range(3)]
    start, admitted_count = time.monotonic(), 0
    for client in clients * 10:
        with contextlib.suppress(RateLimitError):
            client.namespaces()
            admitted_count += 1
    assert 5 <= admitted_count <= 6 + 5 * (time.monotonic() - start)
