"""A page of ten ids from many namespaces is a 400 `the returned attributes exceed`. The query orders 256 namespaces of
10,000 rows by a path of 100 bytes, with `offset` 9,990 and `top_k` 10, and returns no attribute. Each namespace sends the
sort keys of its first 10,000 rows, and the coordinator counts those intermediate outputs against the limit of the result.
One namespace with all those rows has no such outputs. The control has `offset` 90.
"""

import random
import time

from harness import Cluster, run_check
from memory_guard import MemoryGuard
from tenant_support import build_headers, create_branches, require_success, start_nodes, wait_until_balanced, write_key_file


def check_page(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    nodes = start_nodes(cluster, 3, [write_key_file(cluster, {"acme": {}})])
    MemoryGuard(cluster, 3072)
    wait_until_balanced(nodes)
    node, headers = nodes[0], build_headers("acme")
    rows = [{"id": row_id, "path": f"src/{random.randbytes(48).hex()}"} for row_id in range(10000)]
    require_success(node.send_write("acme-main", {"upsert_rows": rows}, headers=headers))
    names = create_branches(node, "acme-main", 256, "acme")
    query = {"namespaces": names, "rank_by": ["path", "asc"], "top_k": 10, "offset": 90 if is_control else 9990}
    for _ in range(5):
        status, body = node.send_request("POST", "/v2/query", query, headers=headers)
        if status != 429:
            break
        time.sleep(2)
    return None if status == 200 else f"a page of 10 ids gets HTTP {status}: {body}"


run_check(check_page)
