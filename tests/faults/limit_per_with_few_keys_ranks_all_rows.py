"""Promise: warm latency stays under 50 ms.

Trigger: a BM25 query on 200,000 rows asks for 10 rows and at most 2 for each `language`, of which there are 3.
Cause: coldtier-index/src/query/ranking.rs `find_capped_hits` cannot fill the page, so it ranks 8 times as many
candidates until it has sorted every match and read its key. It never excludes the keys that are at their limit.
--control allows 4 rows for each `language`.
"""

import random
import time

from harness import Cluster, run_check, wait_until

ROW_COUNT, BATCH_ROW_COUNT = 200_000, 50_000


def check_warm_latency(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    generator, schema = random.Random(1), {"text": {"type": "string", "full_text_search": True}}
    for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        rows = [
            {
                "id": row_id,
                "language": ("go", "python", "rust")[row_id % 3],
                "text": "return" + " x" * generator.randrange(60),
            }
            for row_id in range(start, start + BATCH_ROW_COUNT)
        ]
        assert node.send_write("repo", {"schema": schema, "upsert_rows": rows})[0] == 200
    assert wait_until(lambda: node.send_request("GET", "/v2/namespaces/repo/metadata")[1]["index"]["status"] == "up-to-date")
    limit = {"total": 10, "per": {"attributes": ["language"], "limit": 4 if is_control else 2}}
    latencies_ms = []
    for _ in range(10):
        start_time = time.monotonic()
        status, body = node.send_query("repo", {"rank_by": ["text", "BM25", "return"], "limit": limit})
        assert status == 200, (status, body)
        if body["performance"]["cache_temperature"] == "hot":
            latencies_ms.append((time.monotonic() - start_time) * 1000)
    description = f"the fastest hot query took {min(latencies_ms):.0f} ms"
    print(description)
    return f"{description}, expected under 50 ms" if min(latencies_ms) >= 50 else None


run_check(check_warm_latency)
