#!/usr/bin/env python3
"""Promise: resident memory stays within the cache size plus 512 MiB, and small requests succeed meanwhile.

Trigger: large results, patches and bulk writes overload their budgets at once.
Control: only the large results.
"""

import collections
import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard

DURATION_SECONDS = 40
NAMESPACE_COUNT = 8


def build_upsert(row_count: int) -> bytes:
    generator = random.Random(row_count)
    rows = [{"id": index, "payload": generator.randbytes(2000).hex(), "tag": 0} for index in range(row_count)]
    return json.dumps({"schema": {"payload": {"type": "string", "filterable": False}}, "upsert_rows": rows}).encode()


def check_memory_bound(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1, ["--threads=4"])
    large_body, small_body = build_upsert(8000), build_upsert(5)
    for index in range(NAMESPACE_COUNT):
        for kind in ("read", "patch"):
            assert node.send_write(f"{kind}-{index}", large_body)[0] == 200
    guard = MemoryGuard(cluster, 4096)
    scan = {"rank_by": ["id", "asc"], "top_k": 8000, "include_attributes": True}
    lookup = {"filters": ["id", "Eq", 1], "top_k": 1, "include_attributes": True}

    def send_patch(index: int) -> int:
        patch = {"filters": ["id", "Lt", 2000 + index % 2 * 6000], "patch": {"tag": time.monotonic_ns()}}
        return node.send_write(f"patch-{index % NAMESPACE_COUNT}", {"patch_by_filter": patch})[0]

    loads: dict[str, tuple[int, Callable[[int], int]]] = {
        "large results": (16, lambda index: node.send_query(f"read-{index % NAMESPACE_COUNT}", scan)[0]),
        "patches": (0 if is_control else 8, send_patch),
        "bulk writes": (0 if is_control else 8, lambda index: node.send_write(f"bulk-{index}", large_body)[0]),
        "saves": (2, lambda index: node.send_write(f"save-{index}", small_body)[0]),
        "lookups": (2, lambda index: node.send_query(f"save-{index}", lookup)[0]),
    }
    statuses = {name: collections.Counter[int]() for name in loads}
    for index in range(2):
        node.send_write(f"save-{index}", small_body)
    deadline = time.monotonic() + DURATION_SECONDS

    def run_client(name: str, index: int) -> None:
        while time.monotonic() < deadline:
            statuses[name][loads[name][1](index)] += 1
            time.sleep(0.1)

    with ThreadPoolExecutor(64) as executor:
        clients = [executor.submit(run_client, name, index) for name in loads for index in range(loads[name][0])]
        for client in clients:
            client.result()
    print(f"peak {guard.peak_mib} MiB;", {name: dict(counts) for name, counts in statuses.items()})
    if guard.peak_mib > PROMISED_MIB:
        return guard.describe_peak()
    is_served = all(set(statuses[name]) == {200} for name in ("saves", "lookups"))
    return None if is_served else f"expected 200 for every save and lookup, got {statuses}"


run_check(check_memory_bound)
