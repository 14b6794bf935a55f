#!/usr/bin/env python3
"""Promise C3: after a loss of large packets between nodes, writes resume after about 10 s.

Trigger: all links between three nodes drop packets above 1,400 bytes. Each node gets writes of 3 KB, whose client
disconnects after TIMEOUT_SECONDS. Requires root and nft. In the control the client waits for 5 s.
"""

import random
import subprocess
import threading
import time

import partition
from harness import Cluster, run_check
from peer_proxy import wait_until_balanced

FAULT_SECONDS, RECOVERY_SECONDS_MAX = 45, 20
TIMEOUT_SECONDS = 1


def check_writes_resume(cluster: Cluster, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"], check=True)
    cluster.start_store("instant")
    nodes = partition.start_nodes(cluster, 3)
    wait_until_balanced(nodes)
    partition.filter_peer_packets(nodes, "meta length > 1400")
    started_at, timeout, failure_times = time.monotonic(), 5 if is_control else TIMEOUT_SECONDS, []

    def send_write() -> None:
        sent_at, write = time.monotonic(), {"upsert_rows": [{"id": random.randrange(10**6), "text": "x" * 3000}]}
        if random.choice(nodes).send_write(f"a-{random.randrange(12)}", write, timeout=timeout)[0] != 200:
            failure_times.append(sent_at - started_at)

    while time.monotonic() - started_at < FAULT_SECONDS:
        threading.Thread(target=send_write, daemon=True).start()
        time.sleep(0.25)
    time.sleep(timeout)
    reduced_count = sum("using small ones" in node.log_path.read_text() for node in nodes)
    summary = f"{len(failure_times)} writes failed until {max(failure_times):.0f} s; {reduced_count} nodes have changed"
    print(summary)
    return summary if max(failure_times) > RECOVERY_SECONDS_MAX else None


partition.enter_network_namespace()
run_check(check_writes_resume)
