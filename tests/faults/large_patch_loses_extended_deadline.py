"""Promises W3 and W16: a filter write within its limits changes all matching rows, and no schema change starves it.

Trigger: while a large patch builds, another client upserts one unrelated row with a new attribute. There is no fault.
The upsert of the control has no new attribute. The build must take over 5 s, which depends on the speed of two cores.
Cause: `commit_with_backpressure` in coldtier-engine/src/commit/mod.rs extends the deadline in a clone of the
options, so the attempt after `Stale` has the original deadline, which has passed.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check, wait_until

ROW_COUNT, BATCH_ROW_COUNT = 50_000, 5_000
GENERATOR = random.Random(1)
WORDS = [GENERATOR.randbytes(2).hex() for _ in range(5_000)]
LINES = [" ".join("_".join(GENERATOR.choices(WORDS, k=2)) for _ in range(10)) for _ in range(20_000)]
SCHEMA = {"text": {"type": "string", "full_text_search": {"tokenizer": "code"}, "regex": True}}
PATCH = {"patch_by_filter": {"filters": ["tag", "Eq", "old"], "patch": {"tag": "new"}}}


def check_patch_commits(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        ids = range(first_id, first_id + BATCH_ROW_COUNT)
        rows = [{"id": row_id, "tag": "old", "text": "\n".join(GENERATOR.choices(LINES, k=56))} for row_id in ids]
        assert node.send_write("a", {"upsert_rows": rows, "schema": SCHEMA, "disable_backpressure": True})[0] == 200
    assert wait_until(lambda: node.send_request("GET", "/admin/namespaces/a/inspect")[1]["unsettled_bytes"] == 0, 180)

    with ThreadPoolExecutor() as executor:
        started_at = time.monotonic()
        patch = executor.submit(node.send_write, "a", PATCH, timeout=180)
        time.sleep(1)
        assert (
            node.send_write("a", {"upsert_rows": [{"id": ROW_COUNT, "tag" if is_control else "label": "other"}]})[0] == 200
        )
        status, body = patch.result()
    result = f"{status} after {time.monotonic() - started_at:.1f} s: {body}"
    print(result)
    return None if status == 200 else f"expected 200, got {result}"


run_check(check_patch_commits)
