#!/usr/bin/env python3
"""Promise W4: a node holds an unpolled body "for 10 s if other bodies wait for memory".

Trigger: a bulk worker exits between the 202s of its writes and their polls. Other workers with the same API key then
start one SDK write every 2 s. Each gets a 429 at once instead of waiting for memory, so the node sees no waiter and keeps
the abandoned bodies for 75 s. That outlasts the SDK's retries. In the control the first worker polls its writes.
"""

import contextlib
import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urljoin

import turbopuffer

from harness import Cluster, Server, run_check

BODY_MEGABYTES = int(os.environ.get("BODY_MEGABYTES", "8"))
ABANDONED_WRITE_COUNT_MAX = 64
CALL_COUNT, CALL_INTERVAL_SECONDS = 36, 2
DURATION_SECONDS_MAX = 25


def build_rows(row_count: int) -> list[Any]:
    return [{"id": index, "text": f"{index:04}" * 2500} for index in range(row_count)]


def send_bulk_write(node: Server, namespace: str, body: bytes, should_poll: bool) -> int:
    """Returns the last status, or 0 if the write waits for memory."""
    path, headers = f"/v2/namespaces/{namespace}", {"Prefer": "respond-async, return=representation"}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.port, timeout=3)) as connection:
        try:
            connection.request("POST", path, body, headers)
            while (response := connection.getresponse()).read() and response.status == 202 and should_poll:
                path = urljoin(path, response.headers["Location"])
                connection.request("GET", path)
        except OSError:
            return 0
        return response.status


def check_writes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    schema: Any = {"text": {"type": "string", "filterable": False}}
    body = json.dumps({"upsert_rows": build_rows(100 * BODY_MEGABYTES), "schema": schema}).encode()
    statuses: list[int] = []
    while len(statuses) < (8 if is_control else ABANDONED_WRITE_COUNT_MAX) and set(statuses) <= {200, 202}:
        statuses.append(send_bulk_write(node, f"bulk-{len(statuses)}", body, is_control))
    print(f"statuses of the first worker: {statuses}")
    client = turbopuffer.Turbopuffer(api_key="unused", base_url=node.url, compression=False)
    rows, started_at = build_rows(100 * BODY_MEGABYTES), time.monotonic()

    def call_write(index: int) -> tuple[str, float]:
        time.sleep(max(0, started_at + index * CALL_INTERVAL_SECONDS - time.monotonic()))
        called_at, result = time.monotonic(), "200"
        try:
            client.namespace(f"other-{index % 4}").write(upsert_rows=rows, schema=schema)
        except turbopuffer.APIError as error:
            result = str(error)[:160]
        return result, round(time.monotonic() - called_at, 1)

    with ThreadPoolExecutor(CALL_COUNT) as pool:
        results = list(pool.map(call_write, range(CALL_COUNT)))
    print(f"durations in seconds: {[duration for _, duration in results]}")
    errors, slowest = [result for result, _ in results if result != "200"], max(duration for _, duration in results)
    if errors or slowest > DURATION_SECONDS_MAX:
        return f"{len(errors)} of {CALL_COUNT} SDK calls failed, and the slowest took {slowest} s: {errors[:1]}"
    return None


run_check(check_writes)
