"""Two percentile queries of one key stop a node with two threads for seconds, for all keys. The coordinator of `POST
/v2/query` merges the histograms of all groups in one poll of a request thread. Two namespaces have 10,000 groups, with
the value 1e-300 in one and 1e300 in the other, so each of 80,000 merges fills 70,000 buckets. Two clients with their own
tokens repeat that query for up to 60 s, while another key sends warm queries. The control has the values 1 and 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from memory_guard import MemoryGuard
from tenant_support import build_headers, require_success, start_nodes, write_key_file

LATENCY_SECONDS_MAX = 1.5


def check_latency(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = start_nodes(cluster, 1, [write_key_file(cluster, {"busy": {}, "other": {}})])
    MemoryGuard(cluster, 3072)
    busy_headers, other_headers = build_headers("busy"), build_headers("other")
    require_success(node.send_write("other-code", {"upsert_rows": [{"id": 1}]}, headers=other_headers))
    names = ["busy-low", "busy-high"]
    for name, value in zip(names, (1.0, 2.0) if is_control else (1e-300, 1e300), strict=True):
        rows = [{"id": row_id, "group": row_id, "value": value} for row_id in range(10000)]
        require_success(node.send_write(name, {"upsert_rows": rows}, headers=busy_headers))
    aggregates = {f"p{index}": ["ApproxPercentile", "value", index / 10] for index in range(1, 9)}
    query = {"namespaces": names, "aggregate_by": aggregates, "group_by": ["group"], "top_k": 10000}
    deadline, latency_seconds_max = time.monotonic() + 60, 0.0

    def is_running() -> bool:
        return time.monotonic() < deadline and latency_seconds_max <= LATENCY_SECONDS_MAX

    def repeat_query(client_index: int) -> None:
        body = {"namespaces": ["busy-*"], "expires_in_seconds": 900 + 60 * client_index}
        token = require_success(node.send_request("POST", "/v1/tokens", body, headers=busy_headers))["token"]
        while is_running():
            node.send_request("POST", "/v2/query", query, headers=build_headers(token))
            time.sleep(0.05)

    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(repeat_query, index) for index in range(2)]
        while is_running():
            started_at = time.monotonic()
            node.send_query("other-code", {"rank_by": ["id", "asc"], "top_k": 1}, headers=other_headers)
            latency_seconds_max = max(latency_seconds_max, time.monotonic() - started_at)
            time.sleep(0.02)
    for future in futures:
        future.result()
    if latency_seconds_max <= LATENCY_SECONDS_MAX:
        return None
    return f"a warm query of another key takes {latency_seconds_max:.1f} s, expected at most {LATENCY_SECONDS_MAX} s"


run_check(check_latency)
