#!/usr/bin/env python3
"""A key without `read` must learn only what it has written.

`patch_by_filter` with `return_affected_ids` lists the ids that match any filter, so bisection reads a value.
The control sends the same filters as queries, and gets a 403.
"""

from harness import Cluster, run_check
from tenant_support import build_headers, require_success, write_key_file

ROW_ID, SALARY = "alice@example.com", 83_417


def check_write_key(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [write_key_file(cluster, {"ingest": {"permissions": ["write"]}})])
    rows = [{"id": ROW_ID, "salary": SALARY, "is_active": True}]
    require_success(node.send_write("ingest-a", {"upsert_rows": rows}, headers=build_headers("operator")))
    lower_bound, upper_bound = 0, 1 << 20
    seen_ids: set[str] = set()
    while upper_bound - lower_bound > 1:
        middle = (lower_bound + upper_bound) // 2
        filters = ["salary", "Gte", middle]
        if is_control:
            status, body = node.send_query("ingest-a", {"filters": filters, "top_k": 1}, headers=build_headers("ingest"))
        else:
            write = {"patch_by_filter": {"filters": filters, "patch": {"is_active": True}}, "return_affected_ids": True}
            status, body = node.send_write("ingest-a", write, headers=build_headers("ingest"))
        if status == 403:
            return None
        assert status == 200, (status, body)
        seen_ids.update(body.get("patched_ids") or [])
        lower_bound, upper_bound = (middle, upper_bound) if body["rows_affected"] else (lower_bound, middle)
    return f"a key without read has the ids {seen_ids} and the salary {lower_bound}" if lower_bound == SALARY else None


run_check(check_write_key)
