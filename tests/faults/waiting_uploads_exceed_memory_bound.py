"""Promise: uploads that wait for memory keep a node within its bound.

8,000 writes of 1 MB each send their first 200 kB. --control sends only their headers.
"""

import resource
import socket
import time
from contextlib import suppress

from harness import Cluster, run_check
from memory_guard import PROMISED_MIB, MemoryGuard

UPLOAD_COUNT = 8000


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    guard, connections = MemoryGuard(cluster), []
    for index in range(UPLOAD_COUNT):
        connection = socket.create_connection(("127.0.0.1", node.port))
        connections.append(connection)
        connection.setblocking(False)
        head = f"POST /v2/namespaces/n{index} HTTP/1.1\r\nhost: node\r\ncontent-length: 1000000\r\n\r\n"
        with suppress(OSError):
            connection.send(head.encode() + b" " * (0 if is_control else 200_000))
    time.sleep(5)
    print(f"peak: {guard.peak_mib} MiB")
    return guard.describe_peak() if guard.peak_mib > PROMISED_MIB else None


run_check(check_memory)
