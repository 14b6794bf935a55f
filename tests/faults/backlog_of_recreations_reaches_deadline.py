"""Promise: a write behind a backlog of commits gets a 429 before its deadline.

Trigger: within 2 s, 70 deletions of one namespace alternate with 70 upserts. The control sends only upserts.
Each recreation needs a swap of its own, so the writes behind it wait many times.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check

REQUEST_COUNT, INTERVAL_SECONDS = 140, 0.014


def check_backlog_is_refused(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)

    def send_write(index: int) -> int:
        time.sleep(index * INTERVAL_SECONDS)
        if index % 2 and not is_control:
            return node.send_request("DELETE", "/v2/namespaces/a")[0]
        return node.send_write("a", {"upsert_rows": [{"id": 1, "index": index}]})[0]

    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        statuses = list(pool.map(send_write, range(REQUEST_COUNT)))
    assert 200 in statuses, statuses
    return f"{statuses.count(503)} of {REQUEST_COUNT} writes got a 503" if 503 in statuses else None


if __name__ == "__main__":
    run_check(check_backlog_is_refused)
