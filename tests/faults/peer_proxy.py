"""TCP proxies between nodes, which can discard or delay the traffic of chosen links. Requires Linux's /proc."""

import contextlib
import functools
import os
import socket
import struct
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, Server, allocate_port, wait_until

BALANCE_TIMEOUT_SECONDS = 30
# See sock_diag(7).
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, INODE_OFFSET = 4, 20, 1, 84


def find_peer_inode(connection: socket.socket) -> int | None:
    """Returns the inode of the other end of a local connection. Reading /proc/net/tcp takes seconds on a busy machine."""
    (source_host, source_port), (host, port) = connection.getpeername(), connection.getsockname()
    addresses = struct.pack("!HH16s16s", source_port, port, socket.inet_aton(source_host), socket.inet_aton(host))
    # Any state, interface and cookie.
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + addresses + struct.pack("=iq", 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        response = netlink.recv(4096)
    is_found = struct.unpack_from("=H", response, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", response, INODE_OFFSET)[0] if is_found else None


class PeerNetwork:
    """Each node advertises a proxy. Clients use the nodes' own ports, so no link fault affects them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        # (source, destination): the connections that `source` opens to `destination` carry no data.
        self.blocked_links: set[tuple[Server | None, Server]] = set()
        # The latency that is added in each direction of a link.
        self.link_delays_seconds: dict[tuple[Server | None, Server], float] = {}

    def start_nodes(self, node_count: int, options: Sequence[str] = ()) -> list[Server]:
        nodes = []
        for _ in range(node_count):
            listener = socket.create_server(("127.0.0.1", allocate_port()), backlog=1024)
            node = self.cluster.start_node([f"--advertise=127.0.0.1:{listener.getsockname()[1]}", *options])
            threading.Thread(target=self.accept_connections, args=(listener, node), daemon=True).start()
            nodes.append(node)
        wait_until_balanced(nodes)
        return nodes

    def accept_connections(self, listener: socket.socket, destination: Server) -> None:
        while True:
            connection, _ = listener.accept()
            threading.Thread(target=self.relay_connection, args=(connection, destination), daemon=True).start()

    def find_source(self, connection: socket.socket) -> Server | None:
        link = f"socket:[{find_peer_inode(connection)}]"
        for node in self.cluster.nodes:
            for descriptor in Path(f"/proc/{node.process.pid}").glob("fd/*"):
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) == link:
                        return node
        return None

    def relay_connection(self, connection: socket.socket, destination: Server) -> None:
        with contextlib.suppress(OSError), connection, socket.create_connection(("127.0.0.1", destination.port)) as upstream:
            link = (self.find_source(connection), destination)
            threading.Thread(target=self.relay_bytes, args=(upstream, connection, link), daemon=True).start()
            self.relay_bytes(connection, upstream, link)

    def relay_bytes(self, reader: socket.socket, writer: socket.socket, link: tuple[Server | None, Server]) -> None:
        with contextlib.suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 16):
                time.sleep(self.link_delays_seconds.get(link, 0))
                if link not in self.blocked_links:
                    writer.sendall(data)
        with contextlib.suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)


def get_node_status(node: Server) -> dict:
    return node.send_request("GET", "/admin/status")[1]["node"]


def list_member_names(node: Server) -> list[str]:
    """Returns the names in the order of the routing map."""
    return [member["name"] for member in get_node_status(node)["members"]]


def wait_until_balanced(nodes: Sequence[Server]) -> None:
    for node in nodes:
        node.wait_until_ready()

    def is_balanced(node: Server) -> bool:
        return get_node_status(node)["is_balanced"] and len(list_member_names(node)) >= len(nodes)

    for node in nodes:
        assert wait_until(functools.partial(is_balanced, node), BALANCE_TIMEOUT_SECONDS)
    time.sleep(1)


def get_metric(node: Server, name: str) -> float:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"coldtier_{name} "))


def find_owned_namespace(owner: Server, prefix: str = "ns") -> str:
    """Returns an absent namespace whose requests `owner` does not forward. The node must be idle."""
    for index in range(200):
        forwarded_count = get_metric(owner, "forwarded_requests_total")
        assert owner.send_request("GET", f"/v2/namespaces/{prefix}{index}/metadata")[0] == 404
        if get_metric(owner, "forwarded_requests_total") == forwarded_count:
            return f"{prefix}{index}"
    raise RuntimeError(f"the node at port {owner.port} owns none of 200 namespaces")
