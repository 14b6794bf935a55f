"""Promise: a valid request gets a retryable error, not a 400, from a node that cannot serve it yet.

Trigger: a restarted node listens before it has read the routing map, and so does not know the format version.
Control: the node is ready first.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, run_check, wait_until

QUERY = {"rank_by": ["id", "asc"], "top_k": 1}
REQUESTS: list[tuple[str, str, Any]] = [
    ("POST", "/v2/query", QUERY | {"namespaces": ["a", "b"]}),
    ("POST", "/v2/namespaces/a/query", QUERY | {"overlay": {"namespace": "b", "shadow_by": "id"}}),
    ("POST", "/v1/tokens", {"namespaces": ["a"]}),
    ("POST", "/v2/namespaces/c/async", {"copy_from_namespace": "a"}),
    ("POST", "/v2/namespaces/d", {"branch_from_namespace": {"source_namespace": "a", "replace": True}}),
    ("POST", "/v2/namespaces/e", {"upsert_rows": [{"id": 1}], "schema": {"name": {"type": "string", "fuzzy": True}}}),
    ("PATCH", "/v1/namespaces/a/metadata", {"pinning": {"replicas": 1}}),
]


def check_starting_node(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    node = cluster.start_nodes(2)[1]
    for name in "ab":
        assert node.send_write(name, {"upsert_rows": [{"id": 1}]})[0] == 200
    if not is_control:
        node.stop_process()
        cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 1000}, "operations": ["get"], "access_key_id": "node-1"}])
        node.start_process()
        assert wait_until(lambda: node.send_request("GET", "/healthz")[0] == 200)
    with ThreadPoolExecutor(len(REQUESTS)) as executor:
        responses = list(executor.map(lambda request: (request[1], *node.send_request(*request, timeout=20)), REQUESTS))
    refusals = [response for response in responses if response[1] not in (0, 200, 202, 429, 503)]
    return f"expected a result or a retryable error, got {refusals}" if refusals else None


run_check(check_starting_node)
