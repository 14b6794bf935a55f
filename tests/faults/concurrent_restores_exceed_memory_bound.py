"""Concurrent restores of one small namespace take a node far beyond its memory bound. The namespace has 1,000 attributes
and 253 rows, in a head of 450 KB. A key with only `read` and `write` sends 900 requests `POST /restore` of 12 bytes at
once. The writes of a namespace share one reservation for its head, but each restore decodes its own copy of the restore
point's record, about 2 MB, and holds it until its commit or refusal. The control sends 900 one-row upserts instead.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard
from tenant_support import build_headers, require_success, start_nodes, write_key_file

REQUEST_COUNT = 900


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = start_nodes(cluster, 1, [write_key_file(cluster, {"acme": {}})])
    guard, headers = MemoryGuard(cluster, 3072), build_headers("acme")
    for row_id in range(3):
        row = {"id": row_id} | {f"attribute_{index:04}": row_id for index in range(1000)}
        require_success(node.send_write("acme-code", {"upsert_rows": [row]}, headers=headers))
    rows = [{"id": row_id, "text": random.randbytes(1000).hex()} for row_id in range(10, 260)]
    schema = {"text": {"type": "string", "filterable": False}}
    version = require_success(node.send_write("acme-code", {"upsert_rows": rows, "schema": schema}, headers=headers))[
        "snapshot_version"
    ]
    require_success(node.send_write("acme-code", {"deletes": list(range(10, 200))}, headers=headers))
    require_success(node.send_request("POST", "/v2/namespaces/acme-code/restore", {"as_of": version}, headers=headers))

    def send_request(index: int) -> int:
        if is_control:
            return node.send_write("acme-code", {"upsert_rows": [{"id": 1000 + index}]}, headers=headers)[0]
        return node.send_request("POST", "/v2/namespaces/acme-code/restore", {"as_of": version}, headers=headers)[0]

    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        statuses = sorted(set(pool.map(send_request, range(REQUEST_COUNT))))
    return (
        f"the requests get the statuses {statuses}, and {guard.describe_peak()}" if guard.peak_mib > PROMISED_MIB else None
    )


run_check(check_memory)
