"""Promise: the slow queries of many namespaces fail no query of another namespace with the same API key.

Each slow query takes seconds, so none has finished when the other namespace's queries start. The control sends
them all to one namespace. With `--contended`, busy processes share the node's cores. With `--first-query`, the other
namespace has had no query either, and starts together with the slow ones.
"""

import collections
import os
import random
import string
import subprocess
import sys
import threading
import time

from harness import Cluster, run_check, wait_until
from peer_proxy import get_metric
from setup_steps import commit_write

NAMESPACE_COUNT = 16
CLIENT_COUNT = 32
QUERY_COUNT = 20
COMPETITOR_COUNT = 2
# A namespace becomes slow after 0.1 s of CPU time.
CLASSIFICATION_CPU_SECONDS = 4
SLOW_QUERY = {"filters": ["text", "Regex", r"(?s)[a-m].{22}[n-z]\W{9}\d{3}"], "top_k": 10}
# It needs a query thread too.
SHORT_QUERY = {"filters": ["text", "Regex", r"[a-m]\d{3}"], "top_k": 10}


def check_short_queries(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    # The node inherits this affinity.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    node = cluster.start_node(["--memory-cache-size=1GiB"])
    node.wait_until_ready()
    text = "".join(random.Random(1).choices(string.ascii_lowercase + " \n(1", k=2_000_000))
    rows = [{"id": index, "text": text[index * 37 : index * 37 + 512]} for index in range(50_000)]
    schema = {"text": {"type": "string", "regex": True}}
    commit_write(node, "other", {"schema": schema, "upsert_rows": rows[:5000]})
    commit_write(node, "slow-0", {"schema": schema, "upsert_rows": rows}, timeout=120)
    for index in range(1, NAMESPACE_COUNT):
        commit_write(node, f"slow-{index}", {"copy_from_namespace": "slow-0"})
    is_first_query = "--first-query" in sys.argv
    assert is_first_query or node.send_query("other", SHORT_QUERY)[0] == 200
    # Each one ends with this process.
    busy_loop = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
    for _ in range(COMPETITOR_COUNT if "--contended" in sys.argv else 0):
        subprocess.Popen([sys.executable, "-c", busy_loop])

    stop_event = threading.Event()

    def send_slow_queries(index: int) -> None:
        while not stop_event.wait(0.1):
            node.send_query(f"slow-{0 if is_control else index % NAMESPACE_COUNT}", SLOW_QUERY)

    cpu_seconds_min = get_metric(node, "process_cpu_seconds_total")
    cpu_seconds_min += 0.5 if is_first_query else CLASSIFICATION_CPU_SECONDS
    for index in range(CLIENT_COUNT):
        threading.Thread(target=send_slow_queries, args=(index,), daemon=True).start()
    assert wait_until(lambda: get_metric(node, "process_cpu_seconds_total") > cpu_seconds_min, 60)
    statuses: collections.Counter[int] = collections.Counter()
    for _ in range(QUERY_COUNT):
        statuses[node.send_query("other", SHORT_QUERY)[0]] += 1
        time.sleep(0.1)
    stop_event.set()
    summary = f"the other namespace's statuses are {dict(statuses)}, expected only 200"
    print(summary, file=sys.stderr)
    return None if set(statuses) == {200} else summary


run_check(check_short_queries)
