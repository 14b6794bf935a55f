"""Promise: an overload delays writes or refuses them with a 429.

Trigger: 300 clients at once, each with 4.4 MB of rows as gzip, and three nodes on four cores. The control does not compress.
"""

import gzip
import json
import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check

CLIENT_COUNT = 300


def check_burst(cluster: Cluster, is_control: bool) -> str | None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    os.nice(10)
    cluster.start_store()
    nodes = cluster.start_nodes(3)
    generator = random.Random(0)
    words = [f"w{generator.getrandbits(24):x}" for _ in range(5000)]
    rows = [{"id": index, "text": " ".join(generator.choices(words, k=110))} for index in range(5000)]
    body = json.dumps({"upsert_rows": rows, "schema": {"text": {"type": "string", "full_text_search": True}}}).encode()
    body, headers = (body, {}) if is_control else (gzip.compress(body), {"Content-Encoding": "gzip"})

    def send_write(index: int) -> int:
        return nodes[index % len(nodes)].send_write(f"n{index}", body, headers=headers, timeout=100)[0]

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        statuses = Counter(pool.map(send_write, range(CLIENT_COUNT)))
    return f"the statuses are {dict(statuses)}" if statuses[503] else None


run_check(check_burst)
