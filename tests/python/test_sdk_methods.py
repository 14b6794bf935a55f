"""Every method of the Python SDK works, in its synchronous and its asynchronous client."""

import asyncio
import inspect
import uuid
from typing import Any

import pytest
from conftest import Cluster
from turbopuffer import AsyncTurbopuffer, Turbopuffer

QUERY = {"rank_by": ("vector", "ANN", [1.0, 0.0]), "top_k": 1}
ROWS = [{"id": 1, "vector": [1.0, 0.0]}, {"id": 2, "vector": [0.0, 1.0]}]


async def resolve_result(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def call_every_method(client: Any) -> None:
    prefix, called_methods = str(uuid.uuid4()), set()
    source = f"{prefix}-source"

    async def call_method(suffix: str, method: str, *arguments: Any, **options: Any) -> Any:
        called_methods.add(method)
        namespace = client.namespace(f"{prefix}-{suffix}")
        result = await resolve_result(getattr(namespace, method)(*arguments, **options))
        # The SDK does not check that a response has the fields of its type.
        if hasattr(result, "model_validate"):
            type(result).model_validate(result.model_dump(by_alias=True, exclude_unset=True))
        return result

    write = {"upsert_rows": ROWS, "distance_metric": "cosine_distance"}
    assert (await call_method("source", "write", **write)).rows_affected == 2
    assert await call_method("source", "exists")
    assert (await call_method("source", "query", **QUERY)).rows[0].id == 1
    assert len((await call_method("source", "multi_query", queries=[QUERY] * 2)).results) == 2
    assert (await call_method("source", "explain_query", **QUERY)).plan_text
    assert (await call_method("source", "recall", num=1, top_k=2)).avg_recall == 1
    assert (await call_method("source", "hint_cache_warm")).status == "ACCEPTED"
    assert "line" in await call_method("source", "update_schema", schema={"line": "int"})
    assert (await call_method("source", "schema"))["line"].type == "int"
    assert (await call_method("source", "metadata")).approx_row_count == 2
    assert (await call_method("source", "update_metadata", pinning=None)).approx_row_count == 2
    await call_method("branch", "branch_from", source_namespace=source)
    await call_method("copy", "copy_from", source_namespace=source)
    token = (await call_method("async", "start_copy_from", source_namespace=source)).token
    while (operation := await call_method("async", "poll_copy_from", token)).status == "running":
        await asyncio.sleep(0.1)
    assert (operation.token, operation.type) == (token, "copy_from_namespace")
    assert operation.result.success.rows_affected == 2
    assert (await call_method("source", "delete_all")).status == "OK"
    page = await resolve_result(client.namespaces(prefix=prefix))
    expected_names = [f"{prefix}-{suffix}" for suffix in ("async", "branch", "copy")]
    assert [namespace.id for namespace in page.namespaces] == expected_names

    members = inspect.getmembers(type(client.namespace(source)), inspect.isfunction)
    assert called_methods == {name for name, _ in members if not name.startswith("_")}


@pytest.mark.parametrize("client_class", [Turbopuffer, AsyncTurbopuffer])
def test_every_method_works(cluster: Cluster, client_class: Any) -> None:
    async def run_client() -> None:
        client = client_class(base_url=cluster.node_urls[0], api_key="local")
        await call_every_method(client)
        await resolve_result(client.close())

    asyncio.run(run_client())
