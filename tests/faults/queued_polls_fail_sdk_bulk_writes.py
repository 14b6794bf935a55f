#!/usr/bin/env python3
"""Without any fault, SDK bulk writes fail with `unknown_outcome` if the client's connection pool is a FIFO queue. The
Python SDK gets a default `httpx2.AsyncClient`, whose pool has 100 connections, and gathers 300 writes of 1 MB. The polls
of the first writes queue in that pool behind the later writes, which wait in the node for the memory that the first ones
hold. After 10 s the node ends this deadlock by dropping the first bodies, and their polls fail for good. The control
sends the same writes without `Prefer: respond-async`.
"""

import asyncio
from collections import Counter
from typing import Any, cast

import httpx2
import turbopuffer

from harness import Cluster, Server, run_check
from peer_proxy import wait_until_balanced

WRITE_COUNT = 300
NAMESPACE_COUNT = 10
PAYLOAD = "x" * 1_000_000
SCHEMA = {"payload": {"type": "string", "filterable": False}}


async def send_writes(node: Server, is_control: bool) -> Counter[str]:
    """Returns the number of failed calls for each error message."""
    http_client = httpx2.AsyncClient(trust_env=False, timeout=60)
    headers, error_counts = {"Prefer": "wait=60"} if is_control else None, Counter[str]()
    async with turbopuffer.AsyncTurbopuffer(base_url=node.url, api_key="unused", http_client=http_client) as client:

        async def send_write(row_id: int) -> None:
            namespace = client.namespace(f"ns{row_id % NAMESPACE_COUNT}")
            try:
                await namespace.write(upsert_rows=[cast(Any, {"id": row_id, "payload": PAYLOAD})], extra_headers=headers)
            except turbopuffer.APIError as error:
                error_counts[str(error)] += 1

        await asyncio.gather(*map(send_write, range(1, WRITE_COUNT + 1)))
    return error_counts


def check_bulk_writes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    nodes = cluster.start_nodes(3)
    wait_until_balanced(nodes)
    for index in range(NAMESPACE_COUNT):
        assert nodes[0].send_write(f"ns{index}", {"upsert_rows": [{"id": 0}], "schema": SCHEMA})[0] == 200
    if error_counts := asyncio.run(send_writes(nodes[0], is_control)):
        return f"{error_counts.total()} of {WRITE_COUNT} calls failed, most with: {error_counts.most_common(1)[0][0]}"
    return None


if __name__ == "__main__":
    run_check(check_bulk_writes)
