#!/usr/bin/env python3
"""A copy succeeds although the store does not answer the reads of another namespace's segments.

Trigger: the reads that verify the copy into `stalled` get no answer. The control answers them.
"""

import threading
import time

from harness import Cluster, run_check
from operator_support import write_rows


def check_other_copy_succeeds(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    write_rows(node, "large", range(2000), payload_length=10_000)
    write_rows(node, "small", range(600), payload_length=4000)
    fault = {"kind": {"type": "delay", "delay_ms": 300_000}, "key_contains": "/stalled/0-", "operations": ["get"]}
    cluster.set_faults([] if is_control else [fault])
    threading.Thread(target=node.send_write, args=("stalled", {"copy_from_namespace": "large"}), daemon=True).start()
    time.sleep(1)
    started_at = time.monotonic()
    status, body = node.send_write("other", {"copy_from_namespace": "small"})
    duration_seconds = time.monotonic() - started_at
    summary = f"the other copy gives {status} {str(body)[:200]} after {duration_seconds:.1f} s"
    print(summary)
    return summary if status != 200 or duration_seconds > 10 else None


run_check(check_other_copy_succeeds)
