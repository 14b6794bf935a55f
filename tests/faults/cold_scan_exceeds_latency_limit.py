"""An uncached namespace answers within 600 ms.

Trigger: a count with a regex that has no literal reads every row. The check is on its bytes, of which a link of
1 Gbit/s carries 75 MB in that time. The control has a literal.
"""

import base64
import random

from harness import Cluster, Server, run_check
from setup_steps import commit_write, retry_step

BYTE_COUNT_MAX = 75_000_000


def measure_cold_bytes(node: Server, pattern: str) -> int:
    assert node.send_request("POST", "/admin/drop-caches")[0] == 200
    status, body = node.send_query("a", {"aggregate_by": {"rows": ["Count"]}, "filters": ["text", "Regex", pattern]})
    assert status == 200, body
    return body["performance"]["storage_bytes"]


def check_scan_bytes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    generator = random.Random(0)
    for start in range(0, 40_000, 10_000):
        rows = [
            {"id": row_id, "text": base64.b64encode(generator.randbytes(2500)).decode()}
            for row_id in range(start, start + 10_000)
        ]
        schema = {"text": {"type": "string", "regex": True}}
        commit_write(node, "a", {"schema": schema, "upsert_rows": rows})
    byte_count = retry_step(measure_cold_bytes, node, "coldtier" if is_control else r"\d\d\s\D")
    return f"the query read {byte_count} bytes" if byte_count > BYTE_COUNT_MAX else None


run_check(check_scan_bytes)
