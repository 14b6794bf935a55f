"""With a key file of 100,000 tenants (6 MB), one cold query of encrypted namespaces exhausts a node's memory. Each wrap
or unwrap of a `file:` key reads and parses the whole file on a new blocking thread, without a budget or a limit, and
continues after its timeout. The script restarts the node, and sends one `POST /v2/query` of 200 encrypted namespaces.
`--unknown-key` sends 200 concurrent one-row writes that name an absent key instead. The control has one key in the file.
"""

import base64
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard
from tenant_support import build_headers, require_success, restart_node, start_nodes, write_key_file

NAMESPACE_COUNT = 200


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    keys = {
        f"tenant-{index}": base64.b64encode(random.randbytes(32)).decode() for index in range(1 if is_control else 100_000)
    }
    key_path, headers = cluster.directory / "encryption-keys.json", build_headers("acme")
    key_path.write_text(json.dumps({"tenant-0": keys["tenant-0"]}))
    (node,) = start_nodes(cluster, 1, [write_key_file(cluster, {"acme": {}}), f"--encryption-key-file={key_path}"])
    guard = MemoryGuard(cluster, 3072)

    def create_namespaces(prefix: str, key_name: str) -> list[tuple[int, Any]]:
        body = {"upsert_rows": [{"id": 1}], "encryption": {"mode": "customer-managed", "key_name": key_name}}
        with ThreadPoolExecutor(NAMESPACE_COUNT) as pool:
            return list(
                pool.map(lambda index: node.send_write(f"{prefix}{index}", body, headers=headers), range(NAMESPACE_COUNT))
            )

    for response in create_namespaces("acme-", "file:tenant-0"):
        require_success(response)
    key_path.write_text(json.dumps(keys))
    restart_node(node, [node])

    if "--unknown-key" in sys.argv:
        outcome = (
            f"the writes get the statuses {sorted({status for status, _ in create_namespaces('acme-new-', 'file:absent')})}"
        )
        has_failed = False
    else:
        query = {"namespaces": [f"acme-{index}" for index in range(NAMESPACE_COUNT)], "rank_by": ["id", "asc"], "top_k": 10}
        status, body = node.send_request("POST", "/v2/query", query, headers=headers)
        has_failed = status != 200
        outcome = f"the query gets HTTP {status}{f' {body}' if has_failed else ''}"
    time.sleep(5)
    return f"{outcome}, and {guard.describe_peak()}" if has_failed or guard.peak_mib > PROMISED_MIB else None


run_check(check_memory)
