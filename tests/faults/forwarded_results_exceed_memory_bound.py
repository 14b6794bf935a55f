"""Promise O6: resident memory stays within --memory-cache-size plus 512 MiB.

Trigger: in a cluster of three nodes, clients of one node read results of namespaces that other nodes own.
Control: the same clients and requests on a cluster of one node, so that no request is forwarded.
"""

import http.client
import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Server, run_check
from memory_guard import PROMISED_MIB, MemoryGuard, get_memory_mib

CLIENT_COUNT, ROW_COUNT = 400, 150
NAMESPACE_COUNT, DURATION_SECONDS = 6, 15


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
    nodes = cluster.start_nodes(1 if is_control else 3)
    generator = random.Random(1)
    words = ["".join(generator.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]
    rows = [{"id": index, "text": " ".join(generator.choices(words, k=6400))} for index in range(ROW_COUNT)]
    for index in range(NAMESPACE_COUNT):
        body = {"schema": {"text": {"type": "string", "filterable": False}}, "upsert_rows": rows}
        assert nodes[0].send_write(f"files-{index}", body)[0] == 200
        assert download_rows(nodes[0], index) == 200
    time.sleep(3)
    guard, deadline = MemoryGuard(cluster, 3000), time.monotonic() + DURATION_SECONDS

    def run_client(index: int) -> list[int]:
        statuses = []
        while time.monotonic() < deadline and not guard.killed_process_ids:
            statuses.append(download_rows(nodes[0], index))
            time.sleep(0 if statuses[-1] == 200 else 0.5)
        return statuses

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        statuses = Counter(status for result in pool.map(run_client, range(CLIENT_COUNT)) for status in result)
    print(dict(statuses), guard.describe_peak(), [get_memory_mib(node, "VmHWM") for node in nodes])
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_result_memory)
