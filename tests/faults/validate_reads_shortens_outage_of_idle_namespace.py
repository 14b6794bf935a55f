"""Promise: without storage, cached eventual queries continue for about 54 s.

Trigger: on a node with `--validate-reads`, a cached namespace gets no query in the 50 s before storage fails.
Its eventual queries fail 4 s into the outage. The control omits the option.
Cause: coldtier-engine/src/freshness.rs `start_head_refresh` runs only for a query, and the lease is ignored.
"""

import time

from harness import Cluster, run_check

QUERY = {"rank_by": ["id", "asc"], "top_k": 10, "consistency": {"level": "eventual"}}


def check_eventual_queries_continue(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1, [] if is_control else ["--validate-reads"])
    assert node.send_write("a", {"upsert_rows": [{"id": 1}]})[0] == 200
    assert node.send_query("a", QUERY)[0] == 200
    time.sleep(50)
    cluster.set_faults([{"kind": {"type": "outage"}}])
    for elapsed_seconds in range(10):
        status, body = node.send_query("a", QUERY)
        if status != 200:
            return f"an eventual query failed {elapsed_seconds} s into the outage: {status} {body}"
        time.sleep(1)
    return None


run_check(check_eventual_queries_continue)
