"""Promise: resident memory stays within the cache size plus 512 MiB.

Trigger: 60 clients read only the headers of a response of 20 MB.
Cause: a query releases its memory reservation before its response is sent.
Control: the clients read the responses.
"""

import http.client
import json
import random

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard


def check_memory_is_bounded(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    columns = {"id": list(range(10_000)), "text": [random.randbytes(1000).hex() for _ in range(10_000)]}
    assert node.send_write("a", {"upsert_columns": columns})[0] == 200
    query = json.dumps({"rank_by": ["id", "asc"], "top_k": 10_000, "include_attributes": True})
    guard = MemoryGuard(cluster)
    connections = [http.client.HTTPConnection("127.0.0.1", node.port, timeout=60) for _ in range(60)]
    for connection in connections:
        connection.request("POST", "/v2/namespaces/a/query", query)
        response = connection.getresponse()
        assert response.status in (200, 429), response.status
        if is_control:
            response.read()
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_memory_is_bounded)
