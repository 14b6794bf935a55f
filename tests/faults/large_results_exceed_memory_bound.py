"""Promise: resident memory stays within the cache size plus 512 MiB.

Trigger: concurrent queries to four namespaces, each of which returns 8 million array elements.
Cause: a result takes up to 324 MiB and its JSON, but reserves at most a tenant's share of 128 MiB.
Control: a tenth of the rows.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard


def check_memory_is_bounded(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    schema = {"tags": {"type": "[]string", "filterable": False}}
    for start in range(0, 800, 100):
        rows = [{"id": row_id, "tags": ["a"] * 10_000} for row_id in range(start, start + 100)]
        assert node.send_write("a", {"schema": schema, "upsert_rows": rows})[0] == 200
    for namespace in "bcd":
        assert node.send_write(namespace, {"branch_from_namespace": "a"})[0] == 200
    query = {"rank_by": ["id", "asc"], "top_k": 80 if is_control else 800, "include_attributes": True}
    guard = MemoryGuard(cluster)
    with ThreadPoolExecutor(8) as pool:
        statuses = set(pool.map(lambda namespace: node.send_query(namespace, query)[0], "abcd" * 3))
    assert 200 in statuses, statuses
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_memory_is_bounded)
