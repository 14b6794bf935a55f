"""Promise O6: resident memory stays within --memory-cache-size plus 512 MiB.

Trigger: 400 clients each request 150 rows of 45 KB (whole files, 7.5 MB in all), and read them at full speed.
Control: the same requests from 4 clients.
"""

import http.client
import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Server, run_check
from memory_guard import PROMISED_MIB, MemoryGuard

CLIENT_COUNT, ROW_COUNT = int(os.environ.get("CLIENT_COUNT", "400")), int(os.environ.get("ROW_COUNT", "150"))
NAMESPACE_COUNT = 6


def download_rows(node: Server, index: int) -> int:
    body = json.dumps({"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "include_attributes": True})
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=70)
    try:
        connection.request("POST", f"/v2/namespaces/files-{index % NAMESPACE_COUNT}/query", body)
        response = connection.getresponse()
        while response.read(1 << 20):
            pass
        return response.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def check_result_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    rows = [{"id": index, "text": "word abc\n" * 5000} for index in range(ROW_COUNT)]
    for index in range(NAMESPACE_COUNT):
        body = {"schema": {"text": {"type": "string", "filterable": False}}, "upsert_rows": rows}
        assert node.send_write(f"files-{index}", body)[0] == 200
        assert download_rows(node, index) == 200
    guard = MemoryGuard(cluster)
    with ThreadPoolExecutor(4 if is_control else CLIENT_COUNT) as pool:
        statuses = Counter(pool.map(lambda index: download_rows(node, index), range(5 * CLIENT_COUNT)))
    print(dict(statuses), guard.describe_peak())
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_result_memory)
