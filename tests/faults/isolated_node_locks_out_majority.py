"""Promise: an isolated node evicts no healthy node, and writes resume after a storage outage.

Trigger: one of five nodes is cut off from its peers and evicted. Then the other four lose storage for 25 s.
In the control, all five nodes lose storage.
"""

import time

from harness import Cluster, run_check, wait_until
from peer_proxy import PeerNetwork, list_member_names

OUTAGE_SECONDS = 25
RECOVERY_TIMEOUT_SECONDS = 45


def check_majority_recovers(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    network = PeerNetwork(cluster)
    isolated, *majority = network.start_nodes(5)
    network.blocked_links = {link for peer in majority for link in ((isolated, peer), (peer, isolated))}
    assert wait_until(lambda: "node-0" not in list_member_names(majority[0]))

    node_indexes = range(0 if is_control else 1, 5)
    cluster.set_faults([{"kind": {"type": "outage"}, "access_key_id": f"node-{index}"} for index in node_indexes])
    time.sleep(OUTAGE_SECONDS)
    cluster.set_faults([])
    if wait_until(lambda: majority[0].send_write("a", {"upsert_rows": [{"id": 1}]})[0] == 200, RECOVERY_TIMEOUT_SECONDS):
        return None
    readiness = [node.send_request("GET", "/readyz")[0] for node in majority]
    return (
        f"{RECOVERY_TIMEOUT_SECONDS} s after the outage the members are {list_member_names(majority[0])}, "
        f"and the four connected nodes refuse writes; their /readyz is {readiness}"
    )


run_check(check_majority_recovers)
