"""Promise: a fault of one bucket fails only its own namespaces, and a failed node's writes resume.

Trigger: a node is killed while the bucket of the routing map is down. With `--start`, a node starts then instead.
With `--crossed`, each of two nodes cannot write to another bucket. The control has no fault of a bucket.
"""

import sys
import time

from harness import Cluster, Server, run_check, wait_until
from peer_proxy import wait_until_balanced
from setup_steps import commit_write

NAMESPACES = [f"ns{index}" for index in range(32)]
WRITE = {"upsert_rows": [{"id": 1}]}
TIMEOUT_SECONDS = 20


def list_blocked_namespaces(node: Server, namespaces: list[str]) -> list[str]:
    """Returns those of `namespaces` that take no write within the timeout."""
    blocked, deadline = set(namespaces), time.monotonic() + TIMEOUT_SECONDS
    while blocked and time.monotonic() < deadline:
        blocked -= {name for name in list(blocked) if node.send_write(name, WRITE, timeout=1)[0] == 200}
    return sorted(blocked)


def check_writes_resume(cluster: Cluster, is_control: bool) -> str | None:
    store, is_crossed = cluster.start_store("instant"), "--crossed" in sys.argv
    options = ["--store=s3://first", "--store=s3://second"]
    nodes = cluster.start_nodes(2 if is_crossed else 3, options)
    wait_until_balanced(nodes)
    for namespace in NAMESPACES:
        commit_write(nodes[0], namespace, WRITE)
    assert store.send_request("GET", "/first/map/current")[0] == 200
    listing = store.send_request("GET", "/second?list-type=2")[1].decode()
    namespaces = [name for name in NAMESPACES if is_crossed or f"/{name}/head<" in listing]
    assert len(namespaces) >= 8, listing

    outage = {"kind": {"type": "error", "status": 503}, "bucket": "first"}
    crossed = [
        outage | {"bucket": bucket, "operations": ["put"], "access_key_id": f"node-{index}"}
        for index, bucket in enumerate(["first", "second"])
    ]
    cluster.set_faults([] if is_control else crossed if is_crossed else [outage])
    if "--start" in sys.argv:
        node = cluster.start_node(options)
        is_ready = wait_until(lambda: node.send_request("GET", "/readyz")[0] == 200, TIMEOUT_SECONDS)
        return None if is_ready else f"a new node is not ready after {TIMEOUT_SECONDS} s"
    if not is_crossed:
        nodes[2].stop_process()
    blocked = list_blocked_namespaces(nodes[0], namespaces)
    return f"{len(blocked)} of {len(namespaces)} namespaces take no write for {TIMEOUT_SECONDS} s" if blocked else None


run_check(check_writes_resume)
