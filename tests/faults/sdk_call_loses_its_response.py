"""Promise: an SDK's call applies once, and returns its true result or an error.

Trigger: a proxy drops the response of the request that committed, and the SDK retries with its defaults. The write has
a conditional and an unconditional operation of one kind. With --rename, it deletes the rows at a path and moves others
there, so a second application deletes them. --unconfirmed removes `Prefer`, as an SDK before 2.2.0 does.
--control drops no response.
"""

import sys
from typing import Any

import turbopuffer

from harness import Cluster, Server, run_check
from storage_faults import ProxiedRequest, Response, start_store_proxy

INITIAL_ROWS = [
    {"id": 1, "kind": "job", "owner": "none", "heartbeat": 0},
    {"id": 2, "kind": "worker", "owner": "self", "heartbeat": 0},
]
# Name, the conditional operation on id 1, the unconditional operation, and the response's id list.
CASES: list[tuple[str, dict[str, Any], dict[str, Any], str]] = [
    (
        "patch_by_filter claim with patch_rows",
        {"patch_by_filter": {"filters": ("owner", "Eq", "none"), "patch": {"owner": "worker-2"}}},
        {"patch_rows": [{"id": 2, "heartbeat": 1}]},
        "patched_ids",
    ),
    (
        "patch_condition with patch_by_filter",
        {"patch_rows": [{"id": 1, "owner": "worker-2"}], "patch_condition": ("owner", "Eq", "none")},
        {"patch_by_filter": {"filters": ("kind", "Eq", "worker"), "patch": {"heartbeat": 1}}},
        "patched_ids",
    ),
    (
        "delete_condition with a file save",
        {"deletes": [1], "delete_condition": ("owner", "Eq", "none")},
        {"delete_by_filter": ("kind", "Eq", "chunk"), "upsert_rows": [{"id": 3, "kind": "chunk"}]},
        "deleted_ids",
    ),
]


def send_call(node: Server, namespace: str, write: dict[str, Any], is_control: bool) -> Any:
    """Returns the SDK's response, or None if the outcome is unknown."""
    has_committed = False

    def drop_first_success(request: ProxiedRequest) -> Response:
        nonlocal has_committed
        if "--unconfirmed" in sys.argv:
            request.headers.pop("prefer", None)
        response = request.forward_request()
        if response[0] == 200 and not has_committed:
            has_committed = True
            if not is_control:
                raise ConnectionError("the response is dropped")
        return response

    client = turbopuffer.Turbopuffer(base_url=start_store_proxy(node, drop_first_success), api_key="unused")
    try:
        return client.namespace(namespace).write(**write, return_affected_ids=True)
    except turbopuffer.APIStatusError as error:
        assert "unknown_outcome" in str(error.body), error
        return None
    finally:
        assert has_committed, "no request committed"


def check_renamed_file_survives(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    assert node.send_write("repo", {"upsert_rows": [{"id": 1, "path": "old.py"}]})[0] == 200
    patch = {"filters": ("path", "Eq", "old.py"), "patch": {"path": "new.py"}}
    send_call(node, "repo", {"delete_by_filter": ("path", "Eq", "new.py"), "patch_by_filter": patch}, is_control)
    rows = node.send_query("repo", {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": True})[1]["rows"]
    return None if rows == [{"id": 1, "path": "new.py"}] else f"expected id 1 at new.py, got {rows}"


def check_result_is_true(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    violations = []
    for index, (name, conditional, unconditional, id_field) in enumerate(CASES):
        namespace = f"case-{index}"
        assert node.send_write(namespace, {"upsert_rows": INITIAL_ROWS})[0] == 200
        response = send_call(node, namespace, conditional | unconditional, is_control)
        query = {"filters": ["id", "Eq", 1], "top_k": 1, "include_attributes": True}
        rows = node.send_query(namespace, query)[1]["rows"]
        assert rows != INITIAL_ROWS[:1], "the call did not apply"
        if response and 1 not in (reported_ids := getattr(response, id_field) or []):
            violations.append(f"{name}: 200 with {id_field} {reported_ids}, but the call changed id 1 to {rows}")
    return "\n".join(violations) or None


run_check(check_renamed_file_survives if "--rename" in sys.argv else check_result_is_true)
