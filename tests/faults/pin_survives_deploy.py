"""Promise: a rolling deploy fails no request, and a pin serves its snapshot meanwhile.

Trigger: three nodes restart in turn, while pinned snapshots of written namespaces are queried. With `--kill`, each is
killed instead. The control restarts none. `--format-4` holds the format version of release 0.4.0.
"""

import signal
import sys
import threading
import time

from harness import Cluster, Server, run_check
from peer_proxy import wait_until_balanced

NAMESPACES = [f"ns{index}" for index in range(12)]
QUERY = {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["value"]}


def check_pins_survive(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    nodes = cluster.start_nodes(3, ["--drain-delay=0s", *["--max-format-version=4"] * ("--format-4" in sys.argv)])
    wait_until_balanced(nodes)
    routes = []
    for namespace in NAMESPACES:
        assert nodes[0].send_write(namespace, {"upsert_rows": [{"id": 1, "value": 1}]})[0] == 200
        version = nodes[0].send_request("POST", f"/v2/namespaces/{namespace}/pin_snapshot", {})[1]["snapshot_version"]
        assert nodes[0].send_write(namespace, {"upsert_rows": [{"id": 1, "value": 2}]})[0] == 200
        routes.append(f"/v2/namespaces/{namespace}/query_snapshot?snapshot_version={version}")

    failures: list[str] = []
    wrong_answers: list[str] = []

    def send_queries(entry: Server, is_finished: threading.Event) -> None:
        while not is_finished.wait(0.02):
            for route in routes:
                status, body = entry.send_request("POST", route, QUERY)
                if status != 200:
                    failures.append(f"{status} {body}")
                elif [row["value"] for row in body["rows"]] != [1]:
                    wrong_answers.append(str(body))

    for index, node in enumerate(nodes):
        is_finished = threading.Event()
        thread = threading.Thread(target=send_queries, args=(nodes[index - 1], is_finished))
        thread.start()
        time.sleep(1)
        if not is_control:
            node.stop_process(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
            time.sleep(4 if "--kill" in sys.argv else 0)
            node.start_process()
            node.wait_until_ready()
            wait_until_balanced(nodes)
        is_finished.set()
        thread.join()
    # The expected failure of --format-4 must not cover these.
    assert not wrong_answers, f"{len(wrong_answers)} pinned queries have wrong rows, the first {wrong_answers[0]}"
    return f"{len(failures)} pinned queries failed, the first with {failures[0]}" if failures else None


run_check(check_pins_survive)
