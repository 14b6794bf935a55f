"""Promise: a node exits within `--handover-timeout` plus 35 s after SIGTERM.

Trigger: a client needs 50 of its 60 s to send a write's body. In the control, it needs 5 s.
Cause: a draining node waits for every request in flight, and their time limits exceed 35 s.
"""

import signal
import socket
import threading
import time

from harness import Cluster, run_check, wait_until

HANDOVER_SECONDS, SHUTDOWN_SECONDS = 1, 35


def check_node_exits_in_time(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    node, _ = cluster.start_nodes(2, [f"--handover-timeout={HANDOVER_SECONDS}s"])
    body = b'{"upsert_rows": [{"id": 1}]}'
    connection = socket.create_connection(("127.0.0.1", node.port))
    connection.sendall(b"POST /v2/namespaces/a HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n" % len(body) + body[:1])
    rest_of_body = threading.Timer(5 if is_control else 50, connection.sendall, [body[1:]])
    rest_of_body.daemon = True
    rest_of_body.start()
    time.sleep(1)
    node.process.send_signal(signal.SIGTERM)
    timeout_seconds = HANDOVER_SECONDS + SHUTDOWN_SECONDS
    if wait_until(lambda: node.process.poll() is not None, timeout_seconds):
        return None
    return f"the node still runs {timeout_seconds} s after SIGTERM"


run_check(check_node_exits_in_time)
