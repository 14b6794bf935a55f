"""Promise: a write that a strong query has shown is in every later one.

Trigger: a branch during a write of its source, whose swap is answered 300 ms late. The control has no delay.
With --copy, a copy takes the place of the branch. Either must outwait the swap in flight, during which the source's
owner answers from the earlier head.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check

OFFSETS_MS = range(0, 240, 2)
IS_COPY = "--copy" in sys.argv
CLONE_FIELD = "copy_from_namespace" if IS_COPY else "branch_from_namespace"


def check_branches(cluster: Cluster, is_control: bool) -> str | None:
    # With the usual latency, a copy itself lasts longer than the owner ignores its swap.
    cluster.start_store("instant" if IS_COPY else "brief")
    node = cluster.start_nodes(3)[0]
    if not is_control:
        fault = {"kind": {"type": "delay", "delay_ms": 300}, "operations": ["put"]}
        cluster.set_faults([{**fault, "key_contains": f"source-{offset_ms}/head"} for offset_ms in OFFSETS_MS])

    def count_rows(namespace: str) -> int:
        return len(node.send_query(namespace, {"rank_by": ["id", "asc"], "top_k": 10})[1]["rows"])

    def upsert_row(namespace: str, row_id: int, delay_ms: int) -> None:
        time.sleep(delay_ms / 1000)
        assert node.send_write(namespace, {"upsert_rows": [{"id": row_id}]})[0] == 200

    def has_violation(offset_ms: int) -> bool:
        source, branch = f"source-{offset_ms}", f"branch-{offset_ms}"
        upsert_row(source, 1, 0)
        count_rows(source)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(upsert_row, source, 2, 0 if IS_COPY else offset_ms)
            time.sleep(offset_ms / 1000 if IS_COPY else 0)
            assert node.send_write(branch, {CLONE_FIELD: source})[0] == 200
            return count_rows(branch) > count_rows(source)

    with ThreadPoolExecutor(10) as executor:
        violation_count = sum(executor.map(has_violation, OFFSETS_MS))
    return f"{violation_count} sources lack a row that their branch has shown" if violation_count else None


run_check(check_branches)
