"""Promise: a bucket's outage fails only its own namespaces, and the cluster recovers from a crash by itself.

Trigger: the bucket without the routing map is down while all nodes restart. With `--own-fault`, only one new node cannot
reach that bucket, and must take no slot. In the control, the bucket is up.
"""

import sys
import time

from harness import Cluster, Server, allocate_port, run_check, wait_until

NAMESPACES = [f"ns{index}" for index in range(16)]
WRITE = {"upsert_rows": [{"id": 1}]}
TIMEOUT_SECONDS = 30


def is_ready(node: Server) -> bool:
    return node.send_request("GET", "/readyz")[0] == 200


def check_nodes_start(cluster: Cluster, is_control: bool) -> str | None:
    command = [cluster.binary, "simstore", f"--data-dir={cluster.directory}/store-2"]
    stores = [cluster.start_store(), Server(command, {}, "/_admin/counters", cluster.directory / "store-2.log")]
    cluster.servers.append(stores[1])
    stores[1].wait_until_ready()
    options = [f"--store=s3://bucket?endpoint={store.url}" for store in stores]
    nodes = cluster.start_nodes(2, options)
    assert all(nodes[0].send_write(namespace, WRITE)[0] == 200 for namespace in NAMESPACES)
    assert stores[1].send_request("GET", "/bucket/map/current")[0] == 404

    if "--own-fault" in sys.argv:
        node = cluster.start_node([options[0], f"--store=s3://bucket?endpoint=http://127.0.0.1:{allocate_port()}"])
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            if is_ready(node) or len(nodes[0].send_request("GET", "/admin/status")[1]["node"]["members"]) > 2:
                return "a node that alone cannot reach a bucket has joined"
            time.sleep(0.1)
        return None

    if not is_control:
        stores[1].stop_process()
    for node in nodes:
        node.stop_process()
    for node in nodes:
        node.start_process()
    if not wait_until(lambda: all(map(is_ready, nodes)), TIMEOUT_SECONDS):
        return f"the nodes are not ready {TIMEOUT_SECONDS} s after their restart"
    if not any(nodes[0].send_write(namespace, WRITE)[0] == 200 for namespace in NAMESPACES):
        return "the reachable bucket takes no write"
    if not is_control:
        stores[1].start_process()
    if not wait_until(lambda: all(nodes[1].send_write(name, WRITE)[0] == 200 for name in NAMESPACES), TIMEOUT_SECONDS):
        return f"writes fail {TIMEOUT_SECONDS} s after the end of the outage"
    return None


run_check(check_nodes_start)
