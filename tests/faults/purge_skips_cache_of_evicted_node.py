"""Promise: after a successful purge, no running node's disk cache has the deleted rows.

Trigger: the namespace's owner is paused for about 5 s, and the client repeats its purge until the 200.
The control resumes the node, and waits for its join, before the purge.
`--audit` checks promise G14 instead: a purge that got a 503 is not logged with `outcome="succeeded"`.
"""

import base64
import os
import re
import signal
import sys
import time

from harness import Cluster, Server, run_check, wait_until

MARKER = b"deleted-row-marker"
PURGE_PATH = "/v2/namespaces/repo/purge"


def count_cached_markers(cluster: Cluster, node: Server) -> int:
    return (cluster.directory / node.log_path.stem / "blocks" / "blocks.data").read_bytes().count(MARKER)


def count_members(node: Server) -> int:
    return int(float(re.findall(rb"^coldtier_members (.+)", node.send_request("GET", "/metrics")[1], re.M)[0]))


def check_audit_outcome(owner: Server, peer: Server, is_control: bool) -> str | None:
    if not is_control:
        peer.process.send_signal(signal.SIGSTOP)
    status, body = owner.send_request("POST", PURGE_PATH)
    assert wait_until(lambda: "audit: purge_namespace" in owner.log_path.read_text())
    entries = [line for line in owner.log_path.read_text().splitlines() if "audit: purge_namespace" in line]
    if ('outcome="succeeded"' in entries[-1]) != (status == 200):
        return f"the purge got {status} {body}, but the audit entry is {entries[-1]}"
    return None


def check_purge_erases_caches(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    nodes = cluster.start_nodes(3)
    time.sleep(5)
    rows = [{"id": row_id, "data": base64.b64encode(MARKER + os.urandom(7000)).decode()} for row_id in range(100)]
    assert nodes[0].send_write("repo", {"schema": {"data": "bytes"}, "upsert_rows": rows})[0] == 200
    assert wait_until(lambda: any(count_cached_markers(cluster, node) for node in nodes))
    peer, _, owner = sorted(nodes, key=lambda node: count_cached_markers(cluster, node))
    assert peer.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    if "--audit" in sys.argv:
        return check_audit_outcome(owner, peer, is_control)

    owner.process.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: count_members(peer) == 2)
    if not is_control:
        assert wait_until(lambda: peer.send_request("POST", PURGE_PATH)[0] == 200)
    owner.process.send_signal(signal.SIGCONT)
    assert wait_until(lambda: count_members(peer) == 3)
    owner.wait_until_ready()
    if is_control:
        assert wait_until(lambda: peer.send_request("POST", PURGE_PATH)[0] == 200)
    if wait_until(lambda: count_cached_markers(cluster, owner) == 0, 10):
        return None
    return f"the purge got 200, but a ready member has {count_cached_markers(cluster, owner)} of 100 rows on its disk"


run_check(check_purge_erases_caches)
