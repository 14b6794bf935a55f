"""Promise: resident memory stays within the cache size plus 512 MiB.

Trigger: one `upsert_columns` of 12 MB, with 1,000 names of 128 bytes and 4,000 rows.
Control: short names.
"""

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard


def check_memory_is_bounded(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    guard = MemoryGuard(cluster)
    columns = {str(index).zfill(1 if is_control else 128): [1] * 4000 for index in range(1000)}
    status, body = node.send_write("a", {"upsert_columns": {"id": list(range(4000)), **columns}})
    assert status == 200 or guard.peak_mib > PROMISED_MIB, body
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_memory_is_bounded)
