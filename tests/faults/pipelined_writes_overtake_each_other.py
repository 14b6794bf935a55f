"""Promise: a write is never refused as overtaken for ordinary concurrency.

Trigger: one client pipelines 20 writes of a row on its connection, and another client writes that row too.
The control sends each write after the previous response.
"""

import http.client
import json
import socket
import threading

from harness import Cluster, run_check

WRITE = {"upsert_rows": [{"id": 1, "value": 1}]}
WRITE_COUNT = 20


def check_writes_succeed(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    assert node.send_write("a", WRITE)[0] == 200
    body = json.dumps(WRITE)
    request = f"POST /v2/namespaces/a HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    threading.Thread(target=lambda: [node.send_write("a", WRITE) for _ in range(WRITE_COUNT)], daemon=True).start()
    connection = socket.create_connection(("127.0.0.1", node.port), timeout=30)
    responses, statuses = connection.makefile("rb"), []
    for index in range(WRITE_COUNT):
        if is_control or index == 0:
            connection.sendall(request if is_control else request * WRITE_COUNT)
        statuses.append(int(responses.readline().split()[1]))
        responses.read(int(http.client.parse_headers(responses)["content-length"]))
    return None if set(statuses) == {200} else f"expected only 200, got {statuses}"


run_check(check_writes_succeed)
