"""Promise: if a node is paused, reads continue, and writes resume after about 4 s.

Trigger: on MinIO, the owner is paused, with its link, in the middle of the PUT of a head. A proxy holds the
rest of the body, as a frozen machine would. MinIO locks the key while it receives a conditional PUT.
With `--map`, the coordinator is paused in its PUT of the routing map, which stops every node's lease.
The control pauses the owner after the PUT. COLDTIER_MINIO_BINARY names MinIO.
"""

import base64
import contextlib
import os
import signal
import socket
import sys
import threading
import time

from harness import Cluster, Server, allocate_port, run_check, wait_until
from minio_support import CREDENTIALS, start_minio
from setup_steps import commit_write

QUERY = {"rank_by": ["id", "asc"], "top_k": 1}
TIMEOUT_SECONDS = 40
HEAD_SUFFIX = b"/repo/head "
STALLED_KEY_SUFFIX = b"/map/current " if "--map" in sys.argv else HEAD_SUFFIX


class PausingProxy:
    """Relays one node's connections to the store. Once `is_armed`, it pauses that node during a PUT."""

    def __init__(self, cluster: Cluster) -> None:
        self.store_port = cluster.store.port
        self.is_armed = self.is_owner = self.is_paused = False
        self.listener = socket.create_server(("127.0.0.1", allocate_port()))
        threading.Thread(target=self.accept_connections, daemon=True).start()
        endpoint = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.node: Server = cluster.start_node(environment=CREDENTIALS | {"AWS_ENDPOINT_URL": endpoint})

    def accept_connections(self) -> None:
        while True:
            try:
                client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.store_port))
            except OSError:
                return
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.relay_bytes, args=pair, daemon=True).start()

    def relay_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                destination.sendall(data)
                request_line = data[:100] if data.startswith(b"PUT ") else b""
                self.is_owner |= HEAD_SUFFIX in request_line
                if self.is_armed and STALLED_KEY_SUFFIX in request_line:
                    self.is_paused = True
                    self.node.process.send_signal(signal.SIGSTOP)
                    threading.Event().wait()
            destination.shutdown(socket.SHUT_WR)


def check_failover_completes(cluster: Cluster, is_control: bool) -> str | None:
    start_minio(cluster)
    proxies = [PausingProxy(cluster) for _ in range(3)]
    for proxy in proxies:
        proxy.node.wait_until_ready()
    time.sleep(5)
    row = {"id": 1, "data": base64.b64encode(os.urandom(300_000)).decode()}
    commit_write(cluster.nodes[0], "repo", {"schema": {"data": "bytes"}, "upsert_rows": [row]})
    peer, _, owner = sorted(proxies, key=lambda proxy: proxy.is_owner)
    if "--map" in sys.argv and not is_control:
        for proxy in proxies:
            proxy.is_armed = True
        cluster.start_node(environment=CREDENTIALS)
        assert wait_until(lambda: any(proxy.is_paused for proxy in proxies))
        for proxy in proxies:
            proxy.is_armed = False
        peer = next(proxy for proxy in proxies if not proxy.is_paused)
        time.sleep(2.5)
    else:
        owner.is_armed = not is_control
        owner.node.send_write("repo", {"upsert_rows": [{"id": 2}]}, timeout=0.5)
        owner.node.process.send_signal(signal.SIGSTOP)

    start_time = time.monotonic()
    wait_until(lambda: peer.node.send_query("repo", QUERY)[0] == 200, TIMEOUT_SECONDS)
    read_seconds = time.monotonic() - start_time
    wait_until(lambda: peer.node.send_write("repo", {"upsert_rows": [{"id": 3}]})[0] == 200, TIMEOUT_SECONDS)
    write_seconds = time.monotonic() - start_time
    if read_seconds < 3 and write_seconds < 15:
        return None
    return f"a strong query succeeded after {read_seconds:.1f} s, and a write after {write_seconds:.1f} s"


run_check(check_failover_completes)
