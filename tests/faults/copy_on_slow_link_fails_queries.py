"""Promise: one namespace's bulk transfers do not fail the queries of another.

Trigger: a copy of 70 MB between buckets, on a node that receives 4 MB/s. The control makes no copy.
Probable cause: the copy reads up to 14 parts at once, and each small response then waits longer than its timeout.
"""

import base64
import os
import threading
import time

from harness import Cluster, run_check

DURATION_SECONDS = 15


def check_queries_succeed(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store(options=["--client-bandwidth=4"])
    (node,) = cluster.start_nodes(1, [f"--store=s3://bucket-{index}" for index in range(7)])
    rows = [{"id": index, "blob": base64.b64encode(os.urandom(100_000)).decode()} for index in range(700)]
    assert node.send_write("source", {"schema": {"blob": "bytes"}, "upsert_rows": rows})[0] == 200
    if not is_control:
        threading.Thread(target=node.send_write, args=("copy", {"copy_from_namespace": "source"}), daemon=True).start()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        status, body = node.send_query("absent", {"rank_by": ["id", "asc"], "top_k": 1})
        if status != 404:
            return f"a query got {status}: {body}"
    return None


if __name__ == "__main__":
    run_check(check_queries_succeed)
