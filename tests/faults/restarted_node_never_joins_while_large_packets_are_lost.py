#!/usr/bin/env python3
"""Promises C1 and C3: nodes on one store form a cluster, and it recovers unaided from a restart or a loss of large packets.

Trigger: all links between three nodes drop packets above 1,400 bytes, and the nodes change to small ones. One node is
then killed and started again. Its new process uses large packets, and never becomes ready. Requires root and nft.
In the control no packet is dropped.
"""

import os
import subprocess
import time

import partition
from harness import Cluster, run_check, wait_until
from peer_proxy import list_member_names, wait_until_balanced

FALLBACK_SECONDS, JOIN_TIMEOUT_SECONDS = 30, 45


def check_restart(cluster: Cluster, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"], check=True)
    cluster.start_store()
    nodes = partition.start_nodes(cluster, 3)
    wait_until_balanced(nodes)
    if not is_control:
        partition.filter_peer_packets(nodes, "meta length > 1400")
    deadline, write = time.monotonic() + FALLBACK_SECONDS, {"upsert_rows": [{"id": 1, "text": "x" * 3000}]}
    while time.monotonic() < deadline:
        statuses = [node.send_write(f"a-{index}", write, timeout=8)[0] for index in range(3) for node in nodes]
    if set(statuses) != {200}:
        return f"writes still fail {FALLBACK_SECONDS} s after the fault began: {statuses}"
    nodes[0].stop_process()
    os.setegid(partition.FIRST_GROUP_ID)
    nodes[0].start_process()
    os.setegid(0)
    started_at = time.monotonic()
    if not wait_until(lambda: nodes[0].send_request("GET", "/readyz")[0] == 200, JOIN_TIMEOUT_SECONDS):
        print(nodes[0].log_path.read_text().splitlines()[-1])
        return f"node-0 is not ready {JOIN_TIMEOUT_SECONDS} s after its restart; members: {list_member_names(nodes[1])}"
    print(f"node-0 is ready after {time.monotonic() - started_at:.0f} s")
    return None


partition.enter_network_namespace()
run_check(check_restart)
