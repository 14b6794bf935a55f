"""Promise: a full cache disk costs only time, and an idle namespace settles to at most two segments.

Trigger: writes to --cache-dir fail with ENOSPC during a load of 560 MiB. Needs 2 GB of disk space.
Cause: coldtier-engine/src/compaction/merge.rs `merge_segments` builds at most 512 MiB in memory, and splits only a
rebuild or a purge.
"""

import random

from harness import Cluster, run_check, wait_until
from storage_faults import DiskFaults, count_segments

TIMEOUT_SECONDS = 60


def check_namespace_settles(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    disk = DiskFaults(cluster.directory)
    node = cluster.start_node(["--disk-cache-size=128MiB"], environment=disk.environment)
    node.wait_until_ready()
    if not is_control:
        disk.set_fault(disk.FULL, "/node-0/")
    alphabet = bytes(code for code in range(32, 127) if code not in b'"\\')
    table = bytes(alphabet[code % len(alphabet)] for code in range(256))
    options = b'"disable_backpressure":true,"schema":{"payload":{"type":"string","filterable":false}}'
    for first_id in range(0, 6000, 600):
        rows = [
            b'{"id":%d,"payload":"%b"}' % (row_id, random.randbytes(100_000).translate(table))
            for row_id in range(first_id, first_id + 600)
        ]
        status, body = node.send_write("a", b'{%b,"upsert_rows":[%b]}' % (options, b",".join(rows)))
        assert status == 200, (status, body)
    if wait_until(lambda: count_segments(node, "a") <= 2, TIMEOUT_SECONDS):
        return None
    return f"the namespace has {count_segments(node, 'a')} segments {TIMEOUT_SECONDS} s after its last write"


run_check(check_namespace_settles)
