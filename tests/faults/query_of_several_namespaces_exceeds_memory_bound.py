"""One query of many namespaces takes a node beyond its memory bound. Each of 256 namespaces returns its first 10,000
rows, and the coordinator decodes the address, the sort key and, for ties, the id of all 2.56M. It reserves only twice
their encoded size, and never refuses below 324 MiB of that. The script orders 256 branches of 12,000 rows by an attribute
with equal values, and returns only ids. `--control` has a limit of 100.
"""

import random
import time

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard

NAMESPACES = [f"repository-{index}" for index in range(256)]
ATTEMPT_COUNT = 3


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1)
    generator = random.Random(1)
    rows = [{"id": generator.randbytes(32).hex(), "language": "rust"} for _ in range(12_000)]
    assert node.send_write(NAMESPACES[0], {"upsert_rows": rows})[0] == 200
    for namespace in NAMESPACES[1:]:
        assert node.send_write(namespace, {"branch_from_namespace": NAMESPACES[0]})[0] == 200

    guard = MemoryGuard(cluster)
    query = {"namespaces": NAMESPACES, "rank_by": ["language", "asc"], "limit": 100 if is_control else 10_000}
    for _ in range(ATTEMPT_COUNT):
        status, _ = node.send_request("POST", "/v2/query", query)
        if status != 429:
            break
        time.sleep(2)
    return f"during one query with status {status}, {guard.describe_peak()}" if guard.peak_mib > PROMISED_MIB else None


run_check(check_memory)
