"""Drops packets between nodes with nftables, in a network namespace of the script. Requires root."""

import os
import shutil
import subprocess
import sys
from collections.abc import Sequence

from harness import Cluster, Server

FIRST_GROUP_ID = 61000


def can_filter_packets() -> bool:
    """Reports whether this process may create a network namespace, and mark connections in it."""
    script = "add table ip test; add chain ip test output; add rule ip test output meta skgid 1 ct mark set 1"
    has_tools = all(map(shutil.which, ["ip", "nft", "unshare"]))
    return has_tools and subprocess.run(["unshare", "--net", "nft", script], capture_output=True).returncode == 0


def enter_network_namespace() -> None:
    if "COLDTIER_HAS_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"COLDTIER_HAS_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start_nodes(cluster: Cluster, node_count: int, options: Sequence[str] = ()) -> list[Server]:
    """Runs node N with the group id FIRST_GROUP_ID + N, by which `filter_peer_packets` selects its packets."""
    for index in range(node_count):
        os.setegid(FIRST_GROUP_ID + index)
        cluster.start_node(options)
    os.setegid(0)
    return cluster.nodes


def filter_peer_packets(nodes: Sequence[Server], condition: str) -> None:
    """Drops the packets between nodes that match the nftables `condition`. Clients and the store are unaffected."""
    ports = ", ".join(str(node.port) for node in nodes)
    script = f"""add table ip faults
add chain ip faults output {{ type filter hook output priority 0; }}
add chain ip faults input {{ type filter hook input priority 0; }}
add rule ip faults output meta skgid {FIRST_GROUP_ID}-{FIRST_GROUP_ID + len(nodes)} tcp dport {{ {ports} }} ct mark set 1
flush chain ip faults input
add rule ip faults input ct mark 1 {condition} drop
"""
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
