#!/usr/bin/env python3
"""Promise O7: an alert fires if 1% of the writes are refused or time out.

Trigger: each client times out and disconnects before its body has arrived, as on a congested link. The metrics record
a 400, which ColdtierWritesFailing counts as a success. In the control the body arrives before the same timeout.
"""

import json
import re
import socket
import time

from harness import Cluster, run_check

WRITE_COUNT, TIMEOUT_SECONDS, ALERT_STATUSES = 10, 0.3, {"429", "499", "503"}


def check_statuses(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 900}, "key_contains": "/code-"}])
    body = json.dumps({"upsert_rows": [{"id": index, "text": "x" * 1000} for index in range(100)]}).encode()
    for index in range(WRITE_COUNT):
        with socket.create_connection(("127.0.0.1", node.port)) as connection:
            head = f"POST /v2/namespaces/code-{index} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.sendall(head.encode() + (body if is_control else body[: len(body) // 2]))
            time.sleep(TIMEOUT_SECONDS)
    time.sleep(1)
    metrics = node.send_request("GET", "/metrics")[1].decode()
    counts = dict(re.findall(r'seconds_count\{route="write",source="client",status="(\d+)"\} (\d+)', metrics))
    print(f"recorded statuses: {counts}")
    return None if ALERT_STATUSES & counts.keys() else f"{WRITE_COUNT} writes timed out, and no alert counts them"


run_check(check_statuses)
