"""Promises: a purge erases deleted rows (G1, G2), and an enabled index gets built (E11). No fault is injected.

Trigger: one segment has 300,000 small rows and 4,000 rows of 100 KB, and the small rows are deleted. The node has the
default memory cache and a healthy disk. Control: only half of the small rows are deleted. It needs 1.5 GB of disk.
"""

import random
import time

from harness import Cluster, run_check, wait_until
from storage_faults import build_full_text_index, count_segments

SMALL_ROW_COUNT, LARGE_ROW_COUNT, LARGE_ROW_BYTES, BATCH_COUNT = 300_000, 4000, 100_000, 10
SCHEMA = {"body": {"type": "string", "filterable": False}}


def check_merge_after_deletion(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--memory-cache-size=512MiB", "--disk-cache-size=0"])
    next_id = 0
    for _ in range(BATCH_COUNT):
        rows = [{"kind": "message", "body": "hello"} for _ in range(SMALL_ROW_COUNT // BATCH_COUNT)]
        for _ in range(LARGE_ROW_COUNT // BATCH_COUNT):
            rows.append({"kind": "document", "title": "word", "body": random.randbytes(LARGE_ROW_BYTES // 2).hex()})
        write = {"schema": SCHEMA, "upsert_rows": [row | {"id": next_id + index} for index, row in enumerate(rows)]}
        next_id += len(rows)
        while (response := node.send_write("a", write))[0] == 429:
            time.sleep(1)
        assert response[0] == 200, response
    assert wait_until(lambda: count_segments(node, "a") == 1, 120), "the namespace did not settle"

    id_limit = next_id // 2 if is_control else next_id
    response = node.send_write("a", {"delete_by_filter": ["And", [["kind", "Eq", "message"], ["id", "Lt", id_limit]]]})
    assert response[0] == 200, response
    violations = []
    purges = [node.send_request("POST", "/v2/namespaces/a/purge", timeout=120) for _ in range(3)]
    if all(status != 200 for status, _ in purges):
        violations.append(f"three purges failed, the last with {purges[-1]}")
    response = build_full_text_index(node, "a", 60)
    if response[0] != 200:
        violations.append(f"60 s after an index was enabled, its query gets {response}")
    print(*[line for line in node.log_path.read_text().splitlines() if "scratch" in line][-2:], sep="\n")
    return "; ".join(violations) or None


run_check(check_merge_after_deletion)
