#!/usr/bin/env python3
"""Promises C1 and C3: nodes on one store form a cluster, and it recovers unaided from a restart or a loss of large packets.

Trigger: the links between three nodes with TLS start to drop packets above 1,400 bytes, which a handshake has. Each node
in turn is then stopped and started again. Requires root, nft and openssl. In the control no packet is dropped.
"""

import contextlib
import http.client
import os
import signal
import ssl
import subprocess
import time
from functools import partial

import partition
from harness import Cluster, Server, run_check, wait_until

JOIN_TIMEOUT_SECONDS, STABLE_SECONDS = 45, 5
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey rsa:4096 -nodes -keyout key.pem -out certificate.pem -subj /CN=node -days 2"
    " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)


def is_ready(node: Server, context: ssl.SSLContext) -> bool:
    connection = http.client.HTTPSConnection("127.0.0.1", node.port, context=context, timeout=3)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200
    return False


def are_nodes_stable(nodes: list[Server], context: ssl.SSLContext) -> bool:
    return not wait_until(lambda: not all(is_ready(node, context) for node in nodes), STABLE_SECONDS)


def check_restarts(cluster: Cluster, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=cluster.directory, check=True, capture_output=True)
    files = {"certificate": "certificate.pem", "ca": "certificate.pem", "key": "key.pem"}
    cluster.start_store()
    nodes = partition.start_nodes(
        cluster, 3, [f"--tls-{kind}-file={cluster.directory / name}" for kind, name in files.items()]
    )
    is_stable = partial(are_nodes_stable, nodes, ssl.create_default_context(cafile=cluster.directory / "certificate.pem"))
    assert wait_until(is_stable, JOIN_TIMEOUT_SECONDS), "the cluster has not formed without a fault"
    if not is_control:
        partition.filter_peer_packets(nodes, "meta length > 1400")
    for index, node in enumerate(nodes):
        node.stop_process(signal.SIGTERM)
        os.setegid(partition.FIRST_GROUP_ID + index)
        node.start_process()
        os.setegid(0)
        started_at = time.monotonic()
        if not wait_until(is_stable, JOIN_TIMEOUT_SECONDS):
            return f"a node is not ready {JOIN_TIMEOUT_SECONDS} s after the restart of node-{index}"
        print(
            f"all nodes are ready {time.monotonic() - started_at - STABLE_SECONDS:.0f} s after the restart of node-{index}"
        )
    return None


partition.enter_network_namespace()
run_check(check_restarts)
