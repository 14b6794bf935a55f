"""SIGTERM to all nodes, as in a stopped upgrade, loses unreported counts, which only a crash should.
The control stops and starts one node at a time.
"""

import signal
import time

from harness import Cluster, run_check
from operator_support import write_rows
from tenant_support import require_success, wait_until_balanced

NAMESPACE_COUNT, QUERY_COUNT = 30, 300


def check_usage(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("brief")
    nodes = cluster.start_nodes(3, ["--usage-namespace=usage", "--drain-delay=1s"])
    wait_until_balanced(nodes)
    for index in range(NAMESPACE_COUNT):
        write_rows(nodes[0], f"code-{index}", range(1))
    for index in range(QUERY_COUNT):
        require_success(nodes[0].send_query(f"code-{index % NAMESPACE_COUNT}", {"rank_by": ["id", "asc"], "top_k": 1}))
    for group in [[node] for node in nodes] if is_control else [nodes]:
        for node in group:
            node.process.send_signal(signal.SIGTERM)
        assert all(node.process.wait() == 0 for node in group)
        for node in group:
            node.start_process()
        for node in group:
            node.wait_until_ready()
    time.sleep(10)
    count = require_success(nodes[0].send_request("GET", "/v1/usage"))["query_count"]
    return f"query_count is {count}, expected {QUERY_COUNT}" if count != QUERY_COUNT else None


run_check(check_usage)
