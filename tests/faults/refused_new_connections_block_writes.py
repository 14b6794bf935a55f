"""Promise: any node accepts any request, and writes resume if a node is cut off from its peers.

Trigger: new connections to one of three nodes fail while established ones continue, as after a change of a stateful
firewall. The node stays a ready member, and every write to its namespaces through another node fails.
In the control, the established connections fail too.
"""

import socket
import time
from contextlib import suppress

from harness import Cluster, Server, run_check, wait_until
from peer_proxy import PeerNetwork, find_owned_namespace

RECOVERY_TIMEOUT_SECONDS = 30


class ClosableNetwork(PeerNetwork):
    """Exposes each node's advertised listener. The source of every link is None."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.listeners: dict[Server, socket.socket] = {}

    def accept_connections(self, listener: socket.socket, destination: Server) -> None:
        self.listeners[destination] = listener
        with suppress(OSError):
            super().accept_connections(listener, destination)

    def find_source(self, connection: socket.socket) -> Server | None:
        return None


def check_writes_resume(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    network = ClosableNetwork(cluster)
    owner, entry_node, _ = network.start_nodes(3)
    namespace = find_owned_namespace(owner)
    network.listeners[owner].shutdown(socket.SHUT_RDWR)
    if is_control:
        network.blocked_links = {(None, owner)}
    time.sleep(10)
    write = {"upsert_rows": [{"id": 1}]}
    if wait_until(lambda: entry_node.send_write(namespace, write)[0] == 200, RECOVERY_TIMEOUT_SECONDS):
        return None
    readiness = [node.send_request("GET", "/readyz")[0] for node in (entry_node, owner)]
    return f"every write failed for {RECOVERY_TIMEOUT_SECONDS} s; /readyz of the called node and the owner is {readiness}"


run_check(check_writes_resume)
