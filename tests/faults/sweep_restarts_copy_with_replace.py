#!/usr/bin/env python3
"""A copy with `replace` never commits if it takes longer than the sweep interval. The sweep skips the destination of a
running copy only if that has no segment. Otherwise each pass deletes the copied objects as orphans, and the copy starts
again until its deadline. The script sweeps every 6 s, and the store takes 10 s for each COPY of 33 MB. In the control,
the destination is absent.
"""

import time

from harness import Cluster, run_check
from storage_faults import build_upsert


def check(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--sweep-interval=6s"])
    status, body = node.send_write("source", build_upsert(0, 6000, 10_000))
    assert status == 200, body
    if not is_control:
        assert node.send_write("copy", build_upsert(0, 10))[0] == 200
    cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 10_000}, "operations": ["copy"]}])
    started_at = time.monotonic()
    copy = {"copy_from_namespace": {"source_namespace": "source", "replace": True}}
    status, body = node.send_write("copy", copy, timeout=140)
    if status != 200:
        return f"the copy got {status} after {time.monotonic() - started_at:.0f} s: {body}"
    return None


if __name__ == "__main__":
    run_check(check)
