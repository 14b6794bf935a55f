"""Promise: a deploy of one node at a time fails no request.

Trigger: a patch that takes 6.5 s of its 10 s, and SIGTERM of its owner after 4 s. A delay of its upload stands in for a
slow build. The control sends no SIGTERM.
Cause: the owner cancels the write when its namespace moves, and the next owner starts again within the same deadline.
"""

import signal
import threading

from harness import Cluster, run_check
from peer_proxy import find_owned_namespace, wait_until_balanced
from storage_faults import build_upsert


def check_deploy(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    owner, entry_node, _ = nodes = cluster.start_nodes(3)
    wait_until_balanced(nodes)
    namespace = find_owned_namespace(owner)
    assert owner.send_write(namespace, build_upsert(0, 400, 100_000))[0] == 200
    # The three steps of a multipart upload.
    delay = {"kind": {"type": "delay", "delay_ms": 1900}, "key_contains": f"/{namespace}/0-"}
    cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 0}, "operations": ["get"]}, delay])
    if not is_control:
        threading.Timer(4, owner.process.send_signal, [signal.SIGTERM]).start()
    status, body = entry_node.send_write(namespace, {"patch_by_filter": {"filters": ["id", "Gte", 0], "patch": {"tag": 1}}})
    return None if status == 200 else f"the patch got status {status}, expected 200: {body}"


run_check(check_deploy)
