"""An HTTP client that follows turbopuffer's documentation of asynchronous requests never gets its copy. It sends
`copy_from_namespace` with `Prefer: respond-async`, and polls the one `Location` of the 202 until the status is
`finished`. If its first poll comes after the write's deadline of 10 s, each poll gets `running` and a new `Location`,
which that protocol does not have. The 202 also lacks the documented `token`. The control polls at once.
"""

import http.client
import json
import time
from typing import Any
from urllib.parse import urljoin

from harness import Cluster, Server, run_check

FIRST_POLL_DELAY_SECONDS = 15
POLL_INTERVAL_SECONDS = 2
POLL_COUNT_MAX = 30


def start_copy(node: Server, path: str) -> tuple[str, Any]:
    """Returns the path to poll and the body of the 202."""
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    connection.request("POST", path, json.dumps({"copy_from_namespace": "source"}), {"Prefer": "respond-async"})
    response = connection.getresponse()
    assert response.status == 202, response.status
    return urljoin(path, response.headers["Location"]), json.loads(response.read())


def check_copy(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    assert node.send_write("source", {"upsert_rows": [{"id": 1}]})[0] == 200
    location, accepted = start_copy(node, "/v2/namespaces/destination")
    time.sleep(0 if is_control else FIRST_POLL_DELAY_SECONDS)
    answers: list[tuple[int, str]] = []
    for _ in range(POLL_COUNT_MAX):
        status, body = node.send_request("GET", location)
        answers.append((status, body.get("code", body["status"])))
        if body["status"] == "finished":
            break
        time.sleep(POLL_INTERVAL_SECONDS)
    status, _ = node.send_query("destination", {"rank_by": ["id", "asc"], "top_k": 1})
    if status == 200:
        return None
    counts = {answer: answers.count(answer) for answer in answers}
    return f"the 202 had the body {accepted}, the polls got {counts}, and the destination is a {status}"


run_check(check_copy)
