#!/usr/bin/env python3
"""One API key fills a node's link with exact `kNN` queries of cold namespaces.

The patches and queries of another key must succeed within 3 s. The control omits the scans.
"""

import asyncio
import json
import time
from typing import Any

from shaped_cluster import SECOND_API_KEY, Cluster, create_parser, run_check

LATENCY_MAX = 3.0
REQUEST_COUNT = 4


async def check_isolation(cluster: Cluster) -> str | None:
    options = cluster.options
    await cluster.start_processes()
    await cluster.load_namespaces()
    await cluster.set_link_rate(options.link_rate)
    names = list(cluster.namespaces)
    query = json.loads(cluster.namespaces[names[0]].queries[2][1])
    scan = {"top_k": 10, "rank_by": ["vector", "kNN", query["rank_by"][2]], "filters": ["id", "Gte", 0]}
    second_key = {"headers": {"Authorization": f"Bearer {SECOND_API_KEY}"}}

    async def measure_request(path: str, body: Any, delay: float, **arguments: Any) -> tuple[int, float]:
        await asyncio.sleep(delay)
        url, started_at = f"{cluster.nodes[0].client_url}/v2/namespaces/{path}", time.monotonic()
        status, response = await cluster.send_request("POST", url, body, **arguments)
        if status != 200:
            print(path, status, response)
        return status, round(time.monotonic() - started_at, 2)

    await cluster.drop_caches()
    await asyncio.sleep(2)
    scan_count = 0 if options.control else options.scan_count
    patch, delays = {"patch_rows": [{"id": 5, "language": 9}]}, [1 + index / 2 for index in range(REQUEST_COUNT)]
    scans, writes, queries = await asyncio.gather(
        asyncio.gather(*(measure_request(f"{names.pop()}/query", scan, 0) for _ in range(scan_count))),
        asyncio.gather(*(measure_request(names.pop(), patch, delay, **second_key) for delay in delays)),
        asyncio.gather(*(measure_request(f"{names.pop()}/query", query, delay, **second_key) for delay in delays)),
    )
    print(f"statuses and seconds of the scans: {scans}\nof the writes: {writes}\nof the queries: {queries}")
    late_count = sum(status != 200 or latency > LATENCY_MAX for status, latency in [*writes, *queries])
    return f"{late_count} requests of the second key failed or took over 3 s" if late_count else None


if __name__ == "__main__":
    parser = create_parser(__doc__, node_count=1, namespaces_per_node=20, rows="50000")
    parser.add_argument("--scan-count", type=int, default=2, help="concurrent scans, at most 12")
    run_check(check_isolation, parser)
