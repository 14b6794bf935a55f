"""Promise: resident memory stays within the cache size plus 512 MiB, and small requests succeed meanwhile.

Trigger: 8,500 uploads stall after 16 kB, while large results, patches and bulk writes overload their budgets.
With --idle, 7,000 connections are idle instead. Control: 100 connections.
"""

import collections
import json
import resource
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Server, run_check
from memory_guard import PROMISED_MIB, MemoryGuard
from storage_faults import build_upsert

DURATION_SECONDS, NAMESPACE_COUNT = 20, 4
IS_IDLE = "--idle" in sys.argv


def open_connections(node: Server, connection_count: int) -> list[socket.socket]:
    upload = b"POST /v2/namespaces/a HTTP/1.1\r\nHost: node\r\nContent-Length: 16001\r\n\r\n" + b" " * 16_000
    request = b"GET /v1/namespaces/a/schema HTTP/1.1\r\nHost: node\r\n\r\n" if IS_IDLE else upload
    connections = []
    for _ in range(connection_count):
        connections.append(socket.create_connection(("127.0.0.1", node.port), timeout=30))
        connections[-1].sendall(request)
    return connections


def check_memory_bound(cluster: Cluster, is_control: bool) -> str | None:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.start_store()
    (node,) = cluster.start_nodes(1, ["--threads=4"])
    large_body, small_body = (json.dumps(build_upsert(0, row_count, 4000)).encode() for row_count in (8000, 5))
    for index in range(NAMESPACE_COUNT):
        for kind in ("read", "patch"):
            assert node.send_write(f"{kind}-{index}", large_body)[0] == 200
    assert node.send_write("save", small_body)[0] == 200
    guard = MemoryGuard(cluster)
    scan = {"rank_by": ["id", "asc"], "top_k": 8000, "include_attributes": True}

    def send_patch(index: int) -> int:
        patch = {"filters": ["id", "Gte", 0], "patch": {"tag": time.monotonic_ns()}}
        return node.send_write(f"patch-{index}", {"patch_by_filter": patch})[0]

    loads: dict[str, tuple[int, Callable[[int], int]]] = {
        "large results": (12, lambda index: node.send_query(f"read-{index % NAMESPACE_COUNT}", scan)[0]),
        "patches": (NAMESPACE_COUNT, send_patch),
        "bulk writes": (6, lambda index: node.send_write(f"bulk-{index}", large_body)[0]),
        "saves": (1, lambda _: node.send_write("save", small_body)[0]),
    }
    statuses = {name: collections.Counter[int]() for name in loads}
    deadline = time.monotonic() + DURATION_SECONDS

    def run_client(name: str, index: int) -> None:
        while time.monotonic() < deadline:
            statuses[name][loads[name][1](index)] += 1
            time.sleep(0.1)

    with ThreadPoolExecutor(32) as executor:
        connections = executor.submit(open_connections, node, 100 if is_control else 7000 if IS_IDLE else 8500)
        clients = [executor.submit(run_client, name, index) for name in loads for index in range(loads[name][0])]
        for client in clients:
            client.result()
        connections.result()
    print(f"peak {guard.peak_mib} MiB;", {name: dict(counts) for name, counts in statuses.items()})
    if guard.peak_mib > PROMISED_MIB:
        return guard.describe_peak()
    return None if set(statuses["saves"]) == {200} else f"expected 200 for every save, got {statuses}"


run_check(check_memory_bound)
