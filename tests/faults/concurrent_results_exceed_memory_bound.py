"""Promise: resident memory stays within --memory-cache-size plus 512 MiB.

400 clients of one node read 250 values of 45 KB. The control does so without a trigger:
--forwarded: other nodes own most of the namespaces.
--uneven: each namespace also has 9,750 rows of 100 bytes.
--groups: the values are the keys of groups.
"""

import http.client
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, Server, run_check
from memory_guard import PROMISED_MIB, MemoryGuard

CLIENT_COUNT, ROW_COUNT, NAMESPACE_COUNT, DURATION_SECONDS = 400, 250, 6, 15
TRIGGER = None if "--control" in sys.argv else sys.argv[2]


def download_result(node: Server, index: int) -> int:
    query: dict[str, Any] = {"rank_by": ["id", "asc"], "include_attributes": True}
    if TRIGGER == "--groups":
        query = {"aggregate_by": {"count": ["Count"]}, "group_by": ["text"]}
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=70)
    try:
        path = f"/v2/namespaces/files-{index % NAMESPACE_COUNT}/query"
        connection.request("POST", path, json.dumps(query | {"top_k": ROW_COUNT}))
        response = connection.getresponse()
        while response.read(1 << 20):
            pass
        return response.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def check_result_memory(cluster: Cluster, _is_control: bool) -> str | None:
    cluster.start_store()
    node = cluster.start_nodes(3 if TRIGGER == "--forwarded" else 1)[0]
    generator = random.Random(1)
    words = ["".join(generator.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]
    word_counts = [6400] * ROW_COUNT + [14] * (9750 if TRIGGER == "--uneven" else 0)
    rows = [{"id": index, "text": " ".join(generator.choices(words, k=count))} for index, count in enumerate(word_counts)]
    for index in range(NAMESPACE_COUNT):
        body = {"schema": {"text": {"type": "string", "filterable": TRIGGER == "--groups"}}, "upsert_rows": rows}
        assert node.send_write(f"files-{index}", body)[0] == 200
        assert download_result(node, index) == 200
    time.sleep(3)
    guard, deadline = MemoryGuard(cluster, 3000), time.monotonic() + DURATION_SECONDS

    def count_results(index: int) -> int:
        result_count = 0
        while time.monotonic() < deadline and not guard.killed_process_ids:
            is_answered = download_result(node, index) == 200
            result_count += is_answered
            time.sleep(0 if is_answered else 0.5)
        return result_count

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        result_count = sum(pool.map(count_results, range(CLIENT_COUNT)))
    print(f"{result_count} results; {guard.describe_peak()}", file=sys.stderr)
    assert result_count > 0
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_result_memory)
