"""Promise: a node that alone cannot write to the store is evicted, and writes resume.

Trigger: the bucket without the routing map refuses the PUTs of one of three nodes, as with a wrong policy. That node
stays a ready member, and its namespaces in that bucket take no writes. In the control, both buckets refuse them.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Server, run_check, wait_until
from peer_proxy import wait_until_balanced

NAMESPACES = [f"ns{index}" for index in range(64)]
RECOVERY_TIMEOUT_SECONDS = 30


def check_writes_resume(cluster: Cluster, is_control: bool) -> str | None:
    command = [cluster.binary, "simstore", f"--data-dir={cluster.directory}/store-2"]
    stores = [cluster.start_store(), Server(command, {}, "/_admin/counters", cluster.directory / "store-2.log")]
    cluster.servers.append(stores[1])
    stores[1].wait_until_ready()
    nodes = cluster.start_nodes(3, [f"--store=s3://bucket?endpoint={store.url}" for store in stores])
    wait_until_balanced(nodes)

    def count_failed_writes() -> int:
        with ThreadPoolExecutor(len(NAMESPACES)) as executor:
            write = {"upsert_rows": [{"id": 1}]}
            return sum(executor.map(lambda namespace: nodes[1].send_write(namespace, write)[0] != 200, NAMESPACES))

    assert count_failed_writes() == 0
    fault = {"kind": {"type": "error", "status": 403}, "operations": ["put"], "access_key_id": "node-0"}
    for store in stores:
        if is_control or store.send_request("GET", "/bucket/map/current")[0] == 404:
            assert store.send_request("PUT", "/_admin/faults", [fault])[0] in (200, 204)
    assert count_failed_writes() > 0
    if wait_until(lambda: count_failed_writes() == 0, RECOVERY_TIMEOUT_SECONDS):
        return None
    readiness = nodes[0].send_request("GET", "/readyz")[0]
    return f"{count_failed_writes()} namespaces refuse writes after {RECOVERY_TIMEOUT_SECONDS} s; /readyz is {readiness}"


run_check(check_writes_resume)
