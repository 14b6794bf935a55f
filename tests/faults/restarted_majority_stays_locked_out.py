"""Promise: writes resume once a connected majority reaches storage.

Trigger: one of three nodes is cut off from its peers, and takes the cluster over while the other two are down. Those
two are started again, and never join. In the control, they are paused and resumed instead.
"""

import signal

from harness import Cluster, run_check, wait_until
from peer_proxy import PeerNetwork, list_member_names

RECOVERY_TIMEOUT_SECONDS = 35


def check_majority_recovers(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    network = PeerNetwork(cluster)
    isolated, *majority = network.start_nodes(3)
    network.blocked_links = {link for peer in majority for link in ((isolated, peer), (peer, isolated))}
    for node in majority:
        node.process.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: list_member_names(isolated) == ["node-0"], 45)
    for node in majority:
        if is_control:
            node.process.send_signal(signal.SIGCONT)
        else:
            node.stop_process()
            node.start_process()
    if wait_until(lambda: majority[0].send_write("a", {"upsert_rows": [{"id": 1}]})[0] == 200, RECOVERY_TIMEOUT_SECONDS):
        return None
    members = list_member_names(majority[0])
    return f"after {RECOVERY_TIMEOUT_SECONDS} s the members are {members}, and the two connected nodes refuse writes"


run_check(check_majority_recovers)
